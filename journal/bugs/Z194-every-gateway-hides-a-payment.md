# Z194: If every gateway hides a payment from a busy shop, its invoice expires

> 2027-01-02, `cee337b`. **Open.**

## How it showed

It is what [M6](M6-invoices-expire-after-an-outage.md) and [Z58](Z58-a-fourth-gateway-is-not-heard.md) left of W20, and the guide called it a limit. But D59 must hold whichever gateways are hostile.
Every gateway that a shop lists leaves a payment out of its feed, and admits no gap. No indexer shows it in time. The invoice expires, though it was paid in time. The money is in the shop's account, and the receipt marks the invoice `overlooked`.

## The cause

A quorum read gives only a sum. In a shop that is paid without a pause, payments that come after the read make up for the hidden one, so the books see no sign of loss.

## The fix

None shipped. We tried holding every overdue invoice that could have been paid by what the books lacked *before* the read, with or without a sign of loss. That is one line in `books/reconciling.rs`.
The hidden payment's invoice was then held in ten tries of ten, and the older tests in `missing.rs` and `payments.rs` passed.

But honest payments in flight look just the same. With honest gateways, and one payment in flight at each read, an unpaid invoice was still held 17 s after its deadline, and nothing would have ended that. Without the change it expired.
A held invoice tells its payer not to pay, and fails `/health`. So every busy shop would suffer for good, to guard one that has no honest gateway. An exact remedy needs a read that names payments, which is a new message.

## What it cost

Nothing.

## Tests

Expected to fail: `an_invoice_does_not_expire_when_every_gateway_hides_its_payment`, in `crates/merchant/tests/service/missing.rs`. Beside it, `one_honest_gateway_of_four_shows_a_busy_shop_its_payment` passes.

## The independent attack

There is no fix to attack. An independent reviewer read the attempt, and agrees that a sum cannot tell a hidden payment from one in flight. Leaving out payments that are dated after the read might narrow it, and was not built. It could not close it, since a gateway can date a batch up to a minute back.
