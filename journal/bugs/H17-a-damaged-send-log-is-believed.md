# H17: A damaged send log is believed

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

A model found it, as a tester of `619b9194`. After a restore, one zeroed sector sent a cancelled payout, and one flipped bit paid 900.00 for 100.00.

## The cause

Lines in files had no checksum, and any that did not parse passed for torn.

## The fix

Each line has the hash of the one before, and its own. Books that need a stretch with a break in that chain take its whole lines, note a certain loss, and halt.
After a crash, the next line follows the last whole one, so a torn line needs no rule but at the very end. The file of the last run had the same fault, and now has a hash too.

Old lines could not be rewritten, since backups name their positions. The first start puts their hashes in files beside them. A bit that had flipped before then, and left good JSON, cannot be seen.

Damage to lines that the books hold already halts nothing, until a restore needs them. Looking for it would mean reading the whole log at each start.

## What it cost

42 bytes and a hash for each line. A start reads the newest file, and the first one reads them all. A line that a power cut left with zeros in it counts as damaged.

## Tests

[`damage.rs`](../../crates/merchant/tests/service/damage.rs); every single bit, in [`chain.rs`](../../crates/merchant/src/send_log/chain.rs); and a log that `619b9194` wrote, in [`released.rs`](../../crates/merchant/tests/service/released.rs).
