# Z52: A refund that comes back before its invoice is not counted

> 2027-01-02, `f5de1a1`. **Fixed.**

## How it showed
One instance took an invoice, its payment and a refund, and the other took the approval. After a restore, with the second's log copied first, the invoice's `refunding` was 0. The write that confirms the refund subtracts from that figure, which would overflow, and so stop the service at every start.

## The cause
An entry carries a refund's invoice only when its sums change. An invoice that was brought back began with none.

## The fix
An invoice that is brought back counts the refunds that the books already hold, as a payment does.

## What it cost
One more query for each file that is copied back.

## Tests
In `crates/merchant/tests/service/two_logs.rs`: `a_refund_may_come_back_before_its_invoice`, in both orders. It failed before the fix on both databases.

## The independent attack
The random stories in `crates/merchant/tests/service/stories.rs` check each invoice's `refunding` and `refunded` after restores in either order. They found nothing.
