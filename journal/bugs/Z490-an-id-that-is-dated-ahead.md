# Z490: An id that is dated ahead can be paid in two lanes

> 2027-01-08, `ce679565`. **Fixed.**

## How it showed

In [an attack](../incidents/attacking-spells-merges-and-dates.md) on the fix of [Z360](Z360-an-id-paid-in-two-lanes.md). A shop dates an order ten minutes ahead. One device signs it, a gateway keeps it, and the lane closes on a deadlock.
Ten minutes later a second device takes the order for a new one, and pays. The closed lane can then pay it too, if it holds enough.

## The cause

The payee chooses the date, and is otherwise trusted for nothing. A wallet whose clock was slow when it first saw the lane closed does the same harm, and keeps that time for good.

## The fix

Dates are gone, and an invoice's id is 128 random bits again. [The decision](../decisions/ids-across-lanes.md) has the argument, the other designs and the price.

## Tests

`an_order_that_its_shop_dated_ahead_is_paid_once`, in [`left_behind.rs`](../../crates/client/tests/sdk/left_behind.rs), was expected to fail.
