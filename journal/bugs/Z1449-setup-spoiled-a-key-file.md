# Z1449: `anchor setup` spoiled a key file that ended in a comment

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. The command failed, and the validator could no longer read its key.

## The cause

Only last lines that named the anchor were replaced, so it was named twice. The file was parsed only after it was written.

## The fix

Comments are passed over and kept, and the new text is parsed first.

## What it cost

Nothing.

## Tests

`a_key_file_that_ends_in_a_comment…` in `crates/net/src/key_file.rs`.
