# M4: A restore refunds twice, revives a cancelled invoice, and undoes a halt

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
With the send log intact, a restored service refunded a payment again, called a paid refund cancelled, marked a cancelled and refunded invoice paid, and signed through a halt.

## The cause
The send log held only the last run, and payouts' cancellations.

## The fix
Each write appends the records that it touched to the log, after its commit and before its answer. The instance's row says how much of the log the books hold, and a check-in copies back the rest (`books/recall.rs`). Records only move forward, so logs can be copied in any order, or twice. In case of a crash between commit and entry, the books keep each instance's last entry, unless it is of receipts, which the network can give again. A repeated request is logged again too. While an instance is awaited, only deposits are recorded, since its log may cancel an invoice.

## What it cost
A second sync for each write, and a log that grows about as fast as the database, whose old files the operator deletes. The database is version 5. A backup taken during a halt needs resuming again. The speed was not measured.

## Tests
In `crates/merchant/tests/service/restores.rs`: `all_that_was_acknowledged_is_back_before_the_first_answer`, and one for each case. `a_refund_that_was_paid_is_not_called_cancelled` is in `amnesia.rs`, and the upgrade in `office.rs`.

## The independent attack
Two logs were copied back in either order, on both databases, with a payout's story split between them. That found [Z51](Z51-a-beaten-signature-outranks-a-cancellation.md), [Z52](Z52-a-refund-before-its-invoice.md) and [Z53](Z53-a-payout-whose-slot-was-taken.md), which are fixed, and [Z54](Z54-shown-before-it-is-logged.md), which is open.
