# Z6004: After a loss and a contest, a withdrawal is paid twice, and a cancelled one is paid

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, by reading, and shown by another, as tester.

**How it showed.** A gateway kept a signed run, whose small first payout met a large rival. After a loss the backend repeated its requests. The small one then won, and the closed lane paid the rest of the run.

**The cause.** The treasury asked only about rivals that were shown. Wallets also ask `Rules::may_hide`.

**The fix.** [So does the treasury](../decisions/what-a-closed-lane-may-hide.md), before it signs a payout or a call-off. A receipt now confirms a payout that is `cancelling`, and so can a second key if only a look-alike was paid.

**What it cost.** While such a lane stays contested, payouts up to what it holds wait for a second key. The first payout after a loss waits about a second longer, for a read of the closed lane. In a later lane each run takes one more query, and a few for each lane that holds money.

**Its tests** are the first two in [`hidden.rs`](../../crates/merchant/tests/service/hidden.rs).
