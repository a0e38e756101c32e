# Z1082: Dust to one invoice stops `refund_late`

> 2027-01-09, `a7b1dd2f`. Rank 3. **Fixed.**

A model found it, as a tester of `a7b1dd2f`. While one closed invoice got a unit 50 times a second, no late payment was refunded.

## The cause

A refund's basis held all that its invoice had received, so each unit made it outdated.

## The fix

The basis holds only what can make less owed: refunds, what the shop has earned, the payment's date, and whether the invoice was overlooked. The dashboard's form has the same basis.

## What it cost

A form that was drawn before more money came sends its smaller amount. The rest is offered next.

## Test

`dust_does_not_make_a_refund_outdated`, in [`office.rs`](../../crates/merchant/tests/service/office.rs).
