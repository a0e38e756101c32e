# Z7625: A restore of the books alone takes the line of a call-off that won twice out of an ended statement

> 2027-01-10, `7632d766`. Rank 1. **Fixed.**

**Found by** a model, as a tester, in a storm of faults.

**How it showed.** A call-off was held by a contest, and sent again in a new lane. The first copy then won too. The books were restored from a backup in which that one was signed, and an ended period closed one unit higher.

**The cause.** The log has the first copy as a payout of its own. The backup had the call-off in that slot, with the same bytes, so the restore dropped the logged row. The call-off then moved on, and the slot was learnt again, under a new date.

**The fix.** A confirmed row takes its slot from an unconfirmed one with the same bytes, if that is a unit which the treasury pays itself, or if the log gives it a later slot. The second is for the twin, found by reading: a withdrawal that was vouched for as unpaid and signed again, and whose first receipt then turns up. It costs nothing.

**Tested by** `a_restore_keeps_the_line_of_a_call_off_that_won_twice`, in [`thaws.rs`](../../crates/merchant/tests/service/thaws.rs), which failed without the fix. The twin has no test of its own.
