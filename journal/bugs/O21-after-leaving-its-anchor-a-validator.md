# O21: After leaving its anchor, a validator with an older disk exits, even after `lantern recover`

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A validator had left its anchor, and its disk was restored from before that. The start called the key file an old one, even after `lantern recover`.

## The cause

An enrolled log refused any key file with no anchor.

## The fix

That of [Z1093](Z1093-a-cut-undoes-anchor-leave-and.md): the peers say which is the older. It needs no `lantern recover`.

## What it cost

Nothing more.

## Tests

`a_store_from_before_its_key_left_recovers_by_itself` in `cli/tests/anchor/leaving.rs`.
