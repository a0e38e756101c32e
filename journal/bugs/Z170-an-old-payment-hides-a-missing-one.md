# Z170: A payment from before the shop opened can hide a missing one

> 2027-01-03, `3287250`. **Fixed,** on 2027-01-10: see [the last section](#saying-that-it-is-not-known).

## How it showed
A shop opened with 50.00. An invoice was paid in time, and no feed had its receipt. Only then did a feed show the old payment of 50.00. The invoice expired, and was not held.

## The cause
A quorum read gives only a sum. The books take an old payment for a new one until they explain more than that sum, so it covers whatever is missing at that moment.
A feed usually shows old payments at the first start, before there is an invoice, and an indexer is asked only for those since `opened_at`.

## The fix
A payment is *early* if it names no invoice or deposit link, and its batch is dated before `opened_at`. The books keep the sum of those among their cursors, and a restore works it out again from the send log's receipts.
What of that sum no read has shown to be counted twice may be covering a loss (`books/reconciling.rs`). If the books are in doubt, as after a restart, a gap or a search, they then stay so.
The invoices that were open at the time are held if it could have paid them, and the search goes on. Once no such invoice is open, the sum is dropped.

The date moves no balance, calls nothing missing and begins no doubt. Two earlier attempts counted an early payment as old outright, and were not kept: with the clock an hour ahead at `init`, a new payment was called missing, and `/health` failed for good.

These were run in the tests' harness, on both databases:

| Case | The invoice |
|---|---|
| Paid in time. An old payment, of the same amount or more, comes at a restart, after a restore, or while the loss is reported | Was held. Its receipt made it `paid`, and an unpaid one beside it then expired |
| Unpaid. An old payment comes at a restart, in a busy shop, or as a second instance starts (PostgreSQL only) | Expired |
| Unpaid. After an old payment come a restore, an empty database, and a raised and a lowered opening balance | Expired each time |
| Unpaid, with `opened_at` an hour ahead. A payment that names no invoice comes before it is opened, or while the service runs | Expired |
| As that, but the payment comes while the service is stopped | **Was held until it was cancelled** ([Z244](Z244-a-wrong-opening-time-holds-invoices.md)) |

## What is left
- **The old payment is not early.** `init` sets `opened_at` a minute back, since validators vote on a batch that is that old. So no date parts that minute's old payments from the new. A payment whose search was given up is not early either.
  Nor does the sum have those that an older build recorded, or dust that a restore brought back.
- **Nothing puts the books in doubt:** every gateway hides the new payment and admits no gap, and an old one covers it before the next read. The invoice then expired, as in [Z194](Z194-every-gateway-hides-a-payment.md).
- A covered payment raises no `payment.missing`. So one that was for no invoice, such as a deposit, goes unreported.

Ways that need no clock were considered, and not built. A read names no checkpoint or place in a feed, and a feed's cursor is only a gateway's word.
To suspect every payment that names no invoice would hold unpaid invoices in any shop that is topped up during a restart. An exact remedy takes a read that names payments, which is a new message.

## What it cost
Two more look-ups in the database at each comparison. And an `opened_at` that is too late can hold unpaid invoices until they are cancelled, which is [Z244](Z244-a-wrong-opening-time-holds-invoices.md).

## Tests
In `crates/merchant/tests/service/missing.rs`, `an_old_payment_does_not_stand_in_for_a_missing_one` and `an_old_payment_does_not_stand_in_for_a_missing_one_of_the_same_amount_after_a_restore` fail without the fix.
`an_old_payment_and_a_new_one_that_name_no_invoice_let_an_unpaid_one_expire` and `a_wrong_opening_time_calls_nothing_missing_and_leaves_no_doubt` show honest cases.
`a_payment_from_just_before_the_opening_does_not_stand_in_for_a_missing_one` is expected to fail.

## The independent attack
An independent model ran honest cases with real processes, on SQLite, with four validators and two gateways. In each of these an unpaid invoice expired, nothing was called missing, and no doubt was left:
- An account that was paid without a stop from over a minute before `init`, through its first start and a kill.
- A database and a send log of `8fbde3f`, and of `dce7b7c`, with old payments, upgraded in place while a top-up and an invoice's payment came. Then a kill, a restored backup and an empty database.

With a wrong `opened_at`, unpaid invoices were held, and each restart held more: [Z244](Z244-a-wrong-opening-time-holds-invoices.md), whose page says why this fix stays.
Two instances were run only by `scripts/test-postgres`, which passed.

The bug was found by the attack on [Z117](Z117-an-opening-balance-counted-twice.md).

## How it was closed

Dates are no longer used. In [a proof](../decisions/proving-the-books.md), a payment that the opening balance may hold counts as new only if validators say that it settled after one of the service's own reads. That also covers a payment whose search was given up. The expected failure is a plain test, and `proofs.rs` has more.

A covered payment still raises no `payment.missing`, since the service cannot know that there is one. It holds the invoices that it could have paid.

**Why the service cannot know.** Take an opening balance of 50.00, a read of 100.00, and one receipt for 50.00 that validators cannot place. Either that payment is new, and nothing is missing, or it is old, and a deposit is hidden.
The read and the receipt are the same in both, so to report a loss in the second is to report a false one in the first. It would take a read that lists payments. `an_old_payment_does_not_stand_in_for_a_hidden_deposit`, in `proofs.rs`, is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since it is our choice that a read gives only a sum.

## Proving that a payment is old

That argument supposed that validators cannot place the payment, and often they can. The books now keep the marks of witnesses whose `credited` was exactly the opening balance.
If `f + 1` of those place a payment at or before their marks, an honest one's ledger held it then, so the opening balance does. It is counted twice for certain, and the next read reports what it covered.
`an_old_payment_does_not_stand_in_for_a_hidden_deposit` now passes. The rule can only raise an alarm or a hold, and is not in the model.

**What is left.** Validators forget places when they restart, and after ten million transfers. And no mark is exact if the account was paid between `init` and the first start.
The argument above then stands, but only for today's messages, so this is still a known issue. A count and a hash of each account's credits would end it, at the price of changing what checkpoints sign.
`an_old_payment_that_validators_cannot_place_does_not_stand_in_for_a_hidden_deposit` is expected to fail.

## Saying that it is not known

The false answer was `missing: 0` with a healthy service. The books now keep the sum of the payments that validators could not place after the opening (`books/unplaced.rs`), less what has been shown to be counted twice.
`/v1/account` gives that as `may_be_missing`, the search goes on, and `/health` fails unless it is dust. Finding the hidden payment ends it, and so does adding the sum to `opening_balance`. It has no say in which invoices expire.

Two false alarms were designed out. What is paid between `init` and the first start is allowed for by its sum. And after a search is given up, payments are placed against the read that last raised a doubt, or each restart of a busy exchange would raise a new one.

**Cost.** An honest top-up raises it too, if the opening balance was never shown in full, and validators forgot the top-up while the service was away. So can books that are rebuilt from the send log alone. The expected failure is a plain test.
