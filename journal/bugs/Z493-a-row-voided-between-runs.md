# Z493: A row that became void during a payout was paid twice

> 2027-01-08, `ce679565`. **Fixed.**

A payout reviews the whole list once, and then each run only against the slots that were used since. A row that was held needed no review, since nothing would be signed for it.
But another copy's transfer for that row could then win the contested slot, and so make ours void. The row was free again, and was signed with no look at the closed lane. No gateway had to lie.

Each row that was pending or held at the start is now reviewed in full before it is signed anew.

The test is `a_row_that_becomes_void_between_two_runs_is_paid_once`, in [`left_behind.rs`](../../crates/client/tests/sdk/left_behind.rs).
