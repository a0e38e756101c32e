# Z1640: An indexer or a shop hung at its greeting if nothing read its output

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. With standard output on a full pipe, neither ever answered.

## The cause

Z1002's fix covered only the log.

## The fix

A thread of its own prints the greeting.

## What it cost

Nothing.

## Tests

`an_indexer_answers_though_nothing_reads_its_output` in `crates/cli/tests/validator/indexing.rs`.
