# M14: `init` and `key` sync nothing

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
Both said that they had written the secrets, with no `fsync`. Also, a flood of `/openapi.json` delayed sales, and the changelog gave the database's version as 3.

## The cause
The sync was left out, the document was built for each request, and the changelog was stale.

## The fix
Both sync the file and its folder before they print. The document is built once. The changelog says 4.

## What it cost
Nothing.

## Tests
`a_key_is_shown_only_once_it_would_survive_a_power_cut` in `crates/cli/tests/merchant.rs`, and `the_document_is_built_once`. `init` has `init_syncs_its_secrets_and_then_their_folder`.

## The independent attack
Both tests fail with their fixes taken out. A flood of `/openapi.json` from 1,500 connections delayed a sale by 1.1 s on `8fbde3f`, and by 0.1 s in each of two runs with the fix.
