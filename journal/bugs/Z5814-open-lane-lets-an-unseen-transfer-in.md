# Z5814: `open-lane` does not shut out an unseen transfer

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester.

**How it showed.** A gateway kept a withdrawal of 50,000, so the opening left that sum behind. After `lane` rose, another copy's transfer of 40,000 was paid from it.

**The cause.** What an opening leaves for a known transfer, any other for that slot can spend.

**The fix.** The request leaves a mark in the books, and no more is signed in that lane. The opening follows once the known transfers are decided. In a contest it is signed at once, and what the lane then holds is not shut.
Resuming after a loss also opens at once, since [its payouts wait instead](Z6004-a-hidden-payout-is-paid-twice.md).

**What it cost.** `lane` does not rise while every gateway keeps the run back. Each run takes one more query.

**Its test** is `a_lane_opens_on_request_only_once_it_need_leave_nothing_for_a_run`, in [`hidden.rs`](../../crates/merchant/tests/service/hidden.rs).
