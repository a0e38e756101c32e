# A3: One bad bit in an old segment's table deleted the whole log

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. The segment lay far below the checkpoint. The validator deleted every lock and receipt, and recovered. With one peer down, payments stopped.

## The cause

Opening the log checked every full segment's table, needed or not, and any damage emptied the store.

## The fix

A table is only an index. When a read through it fails, the offsets are found once from the records, which carry their own checksums, and kept in memory. That works while the validator runs too. A start only logs a bad table or a missing segment.
Replay reads every record that a vote can rest on, so it still finds all damage that matters, and the log is then [cut](../decisions/salvaging-a-store.md).

## What it cost

One read of a damaged segment in each load, and four bytes of memory for each of its records.

## Tests

`damage_below_the_checkpoint_does_not_cost_a_validator_its_log`. The sweeps in `store/tests/damage.rs` demand every record back after harm to a table, and that all other harm is noticed.
