# Z490: An id that is dated ahead can be paid in two lanes

> 2027-01-08, `ce679565`. **Open.**

## How it showed

In [an attack](../incidents/attacking-spells-merges-and-dates.md) on the fix of [Z360](Z360-an-id-paid-in-two-lanes.md). A shop dates an order ten minutes ahead. One device signs it, a gateway keeps it, and the lane closes on a deadlock.
Ten minutes later a second device takes the order for a new one, and pays. The closed lane can then pay it too, if it holds enough.

## The cause

The payee chooses the date, and is otherwise trusted for nothing. A wallet whose clock was slow when it first saw the lane closed does the same harm, and keeps that time for good.

## Why it is open

A signature has no time, so the second device sees just what it would if the order were new. It can refuse both or neither. To refuse both closes this bug, but then every small invoice needs its payer's word for as long as a deadlock lasts.

## Tests

`an_order_that_its_shop_dated_ahead_is_paid_once`, in [`left_behind.rs`](../../crates/client/tests/sdk/left_behind.rs), is expected to fail.
