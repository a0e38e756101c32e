# Z5601: Founding again passes over files with no word

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester that tried other projects' kinds of fault.

**How it showed.** In a folder, a receipt named `.txt`, a link to a store and an empty file each added nothing, with exit 0.

**The cause.** Files were chosen by their names, and links were not followed.

**The fix.** Links are followed. Any file that is no part of a store or a vault is read as receipts, whatever its name. If that fails, even at its end, it is named, and the result is incomplete. An indexer's database is still no source, but is named.

**What it cost.** A stray file among the sources gives exit 3.

**Its test** is `every_file_is_counted_or_named`, in [`cases.rs`](../../crates/remains/tests/remains/cases.rs).
