# Z5808: A contested call-off leaves its payout `cancelling` for good

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as tester.

**How it showed.** A second copy of the key split the votes on a call-off. The service thawed and paid on, but the customer's money could never be given back.

**The cause.** A call-off was sent again only once it had lost, as a payout is.

**The fix.** Two call-offs do no harm, so one whose lane has closed is sent again. The first is kept among the rivals, so that the treasury signs nothing else for its slot.

**What it cost.** One more transfer.

**Its test** is `a_call_off_that_meets_a_deadlock_is_sent_again_in_the_next_lane`, in [`treasury_lanes.rs`](../../crates/cli/tests/treasury_lanes.rs).
