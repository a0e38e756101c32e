# Y21: Several commands refuse JSON that has a byte order mark

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. `deliver`, `shorten`, `sign` and `holder sign` said "expected value at line 1 column 1" of JSON that Windows had saved. So did any command, of such a `genesis.json`.

## The cause

Only `verify` decoded its file.

## The fix

`parse_json`, which they share, decodes it.

## What it cost

Nothing.

## Tests

`json_is_read_as_editors_and_shells_save_it` in `crates/net/src/parsing.rs`.
