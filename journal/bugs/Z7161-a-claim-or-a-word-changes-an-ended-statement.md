# Z7161: A repeated request, or the end of a doubt, changes an ended statement

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester, saw it for write-offs. We found the rest as the twin of [Z5801](Z5801-an-ended-statement-changes.md).

**How it showed.** A `discovered` line became a `withdrawal` when its request was repeated, and took another id when a second key merged the two. A payout that proved paid shrank its `written_off` line, and appeared beside it. No sum changed.

**The cause.** A payout's line was worked out from today's row.

**The fix.** A payout keeps its `earlier_lines`, in the send log too. The statement gives the first at its date, and at each change a reversal and a replacement.

**What it cost.** A statement holds its corrected payouts in memory. One that is being sent breaks off if a payout is corrected meanwhile.

**Its test** is each in [`corrections.rs`](../../crates/merchant/tests/service/corrections.rs).
