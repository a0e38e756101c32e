# H14: `refund_late` forgets late money when the database is lost

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

A model found it, as a tester of `619b9194`. Late money came, and the database was lost before its refund was asked for. The send log brought the payment back, and nothing refunded it.

## The cause

Only the books said since when the setting was on, so empty ones began from now.

## The fix

Each change of the setting goes in the send log, with its time. Books that get a later change back look at every event again. It costs one entry at each start.

## Test

`late_money_is_refunded_though_the_books_were_lost_before_that`, in [`late_refunds.rs`](../../crates/merchant/tests/service/late_refunds.rs).
