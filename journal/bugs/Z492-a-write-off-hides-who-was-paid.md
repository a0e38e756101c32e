# Z492: After a write-off, a payout that an unseen transfer paid is paid again

> 2027-01-08, `05ab5e58`. **Fixed.**

The books hold a payout as unsigned. Another copy of the service pays it. Its signature is in no send log that these books have, and the receipt is pruned, with no indexer.
An operator writes the slot off and resumes, and the payout is sent again. The fix of [Z341](Z341-a-write-off-trusts-the-sum.md) doubts only payouts that a known signature ties to such a slot.

## The fix

A write-off doubts each unsigned payout that its sum could have paid. What these books signed for those slots is not taken off the sum, since a rival may have any of them.
So after a long outage, someone must vouch for most of the queue, a thousand at a time.

Three more faults were found on the way.

- A payout that was signed for a later slot was passed over, and was signed anew once that slot was void. It is now doubted when it loses the slot.
- The word "not paid" would have sent a payout that awaited approval.
- Books that had the word "paid" from a log, and found the receipt in an earlier slot than the line's last, would have counted the money twice.

## Twins that each write off

Doubts and words travel in the send log, and lines do not: each set of books writes off what it has not counted. A word covers its own lane up to the line's last slot, so a second write-off of the same slots asks nothing again.
It covers no lower lane, where a slot may settle later. This was run as two sets of books, one after the other, on one log in files. It was not run with two live services on a table.

Copies that share no log each ask their own operator. A request that the books first get after the write-off is still paid: that is [a stated limit](../../docs/exchanges.md#what-it-cannot-learn).

## Tests

`a_write_off_does_not_free_a_payout_that_an_unseen_transfer_paid`, in [`pruned.rs`](../../crates/merchant/tests/service/pruned.rs), and the four after it.
