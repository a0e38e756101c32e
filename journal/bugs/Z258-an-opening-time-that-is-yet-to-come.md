# Z258: An `opened_at` that was yet to come let a paid invoice expire

> 2027-01-03, `14838ae`. **Fixed.**

## How it showed
An independent model found it in the fix of [Z244](Z244-a-wrong-opening-time-holds-invoices.md), in the tests' harness. `opened_at` was an hour ahead of the service's clock.
An invoice was paid in time, and no feed kept the receipt. After a restart, a feed showed a payment of the same amount from before the shop opened. The invoice expired.

## The cause
That fix suspected no payment while `opened_at` was yet to come. But an old payment is still old when a clock is wrong, so [Z170](Z170-an-old-payment-hides-a-missing-one.md) was back.
By reading, a right `opened_at` and a service whose clock is behind it do the same, and putting the clock right does not make the payment suspect again.

## The fix
The fix of Z244 is undone, and `books/payments.rs` is as it was at `68700c7`. The books see the same sums and dates in both bugs. A hold says that the service does not know, and an expiry is a wrong answer.

## What it cost
Z244 is wholly open again. With an `opened_at` that is too late, unpaid invoices can be held until they are cancelled.

## Tests
`an_opening_time_that_is_yet_to_come_expires_no_paid_invoice`, in `crates/merchant/tests/service/missing.rs`, failed before the undoing. It also checks that the receipt then pays the invoice.

## The independent attack
An independent model found the undoing right and complete. The merchant's sources are exactly those of `68700c7`, no format had changed, and no document still claims Z244's fix. All of `missing.rs` passed.
With that fix put back, this bug's test failed, and Z244's first test no longer did.

One more case was run, with `opened_at` an hour ahead: the old payment came, an older database was restored, and `opened_at` was then corrected. The paid invoice was held throughout, and its receipt paid it. With Z244's fix, it expired.
All of this was in the tests' harness, on SQLite. No real processes were run.
