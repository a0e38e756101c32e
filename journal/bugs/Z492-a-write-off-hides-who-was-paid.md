# Z492: After a write-off, a payout that an unseen transfer paid is paid again

> 2027-01-08, `05ab5e58`. **Open.**

The books hold a payout as unsigned. Another copy of the service pays it. Its signature is in no send log that these books have, and the receipt is pruned, with no indexer.
An operator writes the slot off and resumes, and the payout is sent again. The fix of [Z341](Z341-a-write-off-trusts-the-sum.md) doubts only payouts that a known signature ties to such a slot.

It can be fixed: a write-off could also doubt each unsigned payout that the unexplained sum could have paid. That is not built.

`a_write_off_does_not_free_a_payout_that_an_unseen_transfer_paid`, in [`pruned.rs`](../../crates/merchant/tests/service/pruned.rs), is expected to fail.
