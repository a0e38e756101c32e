# J13: Rust and TypeScript read some links differently

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
Comparing the SDKs on mutated links, TypeScript alone took a parameter after `??`, and read a label with a broken escape differently.

## The cause
`URLSearchParams` drops a leading `?`, and Node's misreads letters outside ASCII beside a broken escape. TypeScript also dropped white space at a link's end, and Rust did not.

## The fix
TypeScript avoids both quirks, and Rust drops the same white space. `submit` no longer passes on fields that gateways refuse. One SDK may still refuse a spelling that the other takes, such as `LANTERN:`.

## What it cost
Nothing.

## Tests
`test/differential.ts`, which CI runs, showed both differences before the fix. Each SDK's link tests have the cases.

## The independent attack
With the Rust fix taken out, `odd_spellings_are_read_as_the_typescript_sdk_reads_them` failed. Nothing else was tried.

## The rest

2027-01-09. Rust now takes the scheme in either case. `a_links_scheme_may_be_in_either_case`, in `crates/client/tests/sdk/links.rs`, failed before. TypeScript's parser also takes a bare address and a wallet's URL, which the command unwraps for itself.
