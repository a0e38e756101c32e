# Z7025: A power cut leaves a hole in the send log, and a later restore undoes what was shown

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester.

**How it showed.** The power went between an entry's write and its sync, after ext4 had committed the file's new size. The log ended in zeros. The service showed the cancellation that the books held, and a later restore of the books undid it.

**The cause.** The books keep each instance's last entry, for a crash before it is logged. But it was written again only if the file was too short.

**The fix.** If the log ends in damage, and the books' last entry is the one that lay there, it is written again, chained to the line before. Damage that the books cannot mend still breaks the chain.
To cut zeros off at a start was simpler. But an entry that was acknowledged and later zeroed would then vanish without a sign.

**What it cost.** Nothing, while the log is whole.

**Its test** is the last in [`damage.rs`](../../crates/merchant/tests/service/damage.rs).
