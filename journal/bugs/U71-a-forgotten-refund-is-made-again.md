# U71: A forgotten refund is made again

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

A model that tested `619b9194` listed it, from the limits that the documents admitted. After a restore that lost the send log too, a person's refund came back as `discovered`. `refund_late`, or another person, could then return that payment again.

## The cause

What was left to refund counted only refunds whose requests the books had.

## The fix

A refund's reference names its payment. So what is left now allows for discovered transfers that name it, whoever asks. That costs one query for each new refund.
Refunds from before version 6 of the books name nothing, nor do slots that were written off.

## Test

`a_refund_that_the_books_and_the_log_have_lost_is_not_made_again`, in [`late_refunds.rs`](../../crates/merchant/tests/service/late_refunds.rs).
