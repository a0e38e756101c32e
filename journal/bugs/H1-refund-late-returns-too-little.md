# H1: `refund_late` returns too little after an earlier refund

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

A model found it, as a tester of `619b9194`. An invoice got 400 in time, which the shop refunded. Of 600 that came late, the service returned 200.

## The cause

Every refund of the invoice was taken off the late money.

## The fix

`owed.rs` takes refunds in order: each returns the surplus that there was then, and the rest of it comes out of the price.
Capping by the invoice's plain surplus was rejected, since it is short after a refund for damage. So was having no cap, which refunds twice when a person has returned the other of two equal payments.

It costs a few queries for each late payment.

## Test

`an_earlier_refund_takes_nothing_from_late_money`, in [`late_refunds.rs`](../../crates/merchant/tests/service/late_refunds.rs).
