# Z244: A wrong `opened_at` holds invoices that nobody paid

> 2027-01-03, `14838ae`. **Fixed,** on 2027-01-08: see [the last section](#how-it-was-closed).

## How it showed
This was run with real processes. An account had an opening balance that no feed showed in full, and `opened_at` was an hour ahead, as if the clock had been at `init`.
An invoice was opened, the service was killed, and a payment that named no invoice came. After the restart, the unpaid invoice was held as `unreconciled`.
That kept the books in doubt, so a second restart, with no payment at all, held the next unpaid invoice too. No sum was wrong.

## The cause
The fix of [Z170](Z170-an-old-payment-hides-a-missing-one.md) takes a payment that is dated before `opened_at` for an old one, which may be covering one that is missing.

## The fix
There is none. One was built and undone: a payment was not suspected if `opened_at` had yet to come when it was recorded. With that, the same run of real processes let every unpaid invoice expire.
But so could one that was paid, which is [Z258](Z258-an-opening-time-that-is-yet-to-come.md), and is worse.

## What is left
An unpaid invoice can be held whenever a new payment is dated before `opened_at`. The clock was ahead at `init`, or `opened_at` is later than the time of `opening_balance`.
Cancelling the held invoices ends the doubt. Later ones expire as usual, unless another restart or gap comes first.

The books then see just what they see in Z170: the same sums, and the same dates. There, the invoice was paid. So any rule that expires the one expires the other, until a read can name payments.
The fix of Z170 stays, because the old bug was worse: it told a customer who had paid that the invoice had expired. A hold says only that the service does not know, and it needs a wrong setting.

## What it cost
Nothing, since no fix was kept.

## Tests
In `crates/merchant/tests/service/missing.rs`, `an_opening_time_that_is_yet_to_come_holds_no_unpaid_invoice` and `an_opening_time_that_has_passed_while_the_service_was_down_holds_no_unpaid_invoice` are expected to fail.
`cancelling_an_invoice_that_a_wrong_opening_time_holds_ends_the_doubt` shows the way out.

## The independent attack
An independent model ran Z170's case against the fix, in the tests' harness, with `opened_at` an hour ahead. An invoice that was paid in time expired, where it had been held. So the fix was undone.

The bug itself was confirmed by the attack on Z170.

## How it was closed

`opened_at` has no part in [a proof](../decisions/proving-the-books.md). Validators tell an old payment from a new one, so Z258's test passes beside these two, which are plain tests. If they cannot, as after most have restarted while the service was away, the invoice is still held, whatever the clock said.
