# M4: A restore refunds twice, revives a cancelled invoice, and undoes a halt

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
With the send log intact, a restored service refunded a payment again, called a paid refund cancelled, marked a cancelled and refunded invoice paid, and signed through a halt.

## The cause
The send log held only the last run, and payouts' cancellations.

## The fix
Each write appends the records that it touched to the log, after its commit and before its answer. The instance's row says how much of the log the books hold, and a check-in copies back the rest (`books/recall.rs`). Records only move forward, so logs can be copied in any order, or twice. In case of a crash between commit and entry, the books keep each instance's last entry, unless it is of receipts, which the network can give again. A repeated request is logged again too. While an instance is awaited, only deposits are recorded, since its log may cancel an invoice.

## What it cost
A second sync for each write, and a log that grows about as fast as the database, whose old files the operator deletes. The database is version 5. A backup taken during a halt needs resuming again.

`lantern-lab treasury --validators 4 --wallets 1000 --seconds 10`, with no fault, asks for 2,000 withdrawals a second. Release builds ran in turn, on four cores of a very busy machine. Every run confirmed all 20,000.
Each figure is one run's, in ms. The difference includes all else that changed between the two commits.

| Database | Commit | Accepted, p50 | Webhook, p50 | Webhook, p99 |
|---|---|---|---|---|
| SQLite | `8fbde3f` | 42, 34, 16 | 223, 184, 121 | 422, 365, 215 |
| SQLite | `d022a17` | 40, 45, 36 | 266, 303, 270 | 467, 475, 430 |
| PostgreSQL, two instances | `8fbde3f` | 14, 20 | 128, 150 | 373, 328 |
| PostgreSQL, two instances | `d022a17` | 46, 26 | 299, 211 | 639, 352 |

So a withdrawal takes about 0.1 s longer. The highest rate was not measured.

## Tests
In `crates/merchant/tests/service/restores.rs`: `all_that_was_acknowledged_is_back_before_the_first_answer`, and one for each case. `a_refund_that_was_paid_is_not_called_cancelled` is in `amnesia.rs`, and the upgrade in `office.rs`.

## The independent attack
Two logs were copied back in either order, on both databases, with a payout's story split between them. That found [Z51](Z51-a-beaten-signature-outranks-a-cancellation.md), [Z52](Z52-a-refund-before-its-invoice.md) and [Z53](Z53-a-payout-whose-slot-was-taken.md), which are fixed, as is [Z54](Z54-shown-before-it-is-logged.md).

Twelve power cuts to an ext4 image, under 1,958 payouts and 807 cancellations, lost nothing. The test of a crash before an entry fails with its fix taken out. An idle service's log did not grow. Its entries are private to their owner, and the API key was not in them.
