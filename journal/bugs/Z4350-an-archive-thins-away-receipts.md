# Z4350: An archive thins away the receipts that it was missing

> 2027-01-10, `bea2f6a2`. **Fixed.** It was in no release.

## How it showed

An archive that installs a checkpoint lists the receipts that it lacks, and reads its peers' logs for them. It struck off all that an entry proved, and logged the entry for its receipts only if it held no news. One with news used to be logged whole.
Since [small proofs](../decisions/small-proofs.md), such a batch may be logged as receipts for its new runs alone. The others were then struck off and never logged, and honest peers' copies were passed over as no news.

A liar can have old transfers certified again beside one new one, and export that. In the simulator the archive then had none of 90 receipts, for good, and listed none as missing. No balance was wrong.

## The fix

[`learn_late`](../../crates/validator-rules/src/replica/missing.rs) logs an entry that brought a missing receipt, unless that very entry has just been logged.

## Tests

`an_archive_keeps_the_missing_receipts_of_a_batch_that_it_thins` in [`traps/siege.rs`](../../crates/sim/tests/traps/siege.rs), which failed without the fix.
