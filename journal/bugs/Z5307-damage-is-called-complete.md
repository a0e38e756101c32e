# Z5307: Founding again calls a damaged log complete

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** One flipped bit undid a payment of 123.45, with exit 0. So did a log that was cut short of its watermark.

**The cause.** The reader skipped bad records, never read the watermark, and dropped each entry that it could not put together.

**The fix.** Every byte of a segment must be in a whole record or in its table. A log must run from its store's `base` to its watermark, and a store must have both. Whatever does not is named, and the result is incomplete.

**What it cost.** A torn last record was named too, until [Z7064](Z7064-a-live-backup-spoils-the-merge.md). And one damaged store makes the result incomplete beside whole ones, until it is left out.

**Its test** is `a_store_that_has_lost_anything_is_not_called_whole`, in [`cases.rs`](../../crates/remains/tests/remains/cases.rs), and [the seeded test](../../crates/remains/tests/remains/seeded.rs).
