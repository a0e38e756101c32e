# Z194: If every gateway hides a payment from a busy shop, its invoice expires

> 2027-01-03, `3287250`. **Fixed,** on 2027-01-08: see [the last section](#how-it-was-closed).

## How it showed

It is what [M6](M6-invoices-expire-after-an-outage.md) and [Z58](Z58-a-fourth-gateway-is-not-heard.md) left of W20, and the guide called it a limit. But D59 must hold whichever gateways are hostile.
Every gateway that a shop lists leaves a payment out of its feed, and admits no gap. No indexer shows it in time. The invoice expires, though it was paid in time. The money is in the shop's account, and the receipt marks the invoice `overlooked`.

## The cause

A quorum read gives only a sum. In a shop that is paid without a pause, payments that come after the read make up for the hidden one, so the books see no sign of loss.

## The fix

None shipped. We tried holding every overdue invoice that could have been paid by what the books lacked *before* the read, with or without a sign of loss. That is one line in `books/reconciling.rs`.
The hidden payment's invoice was then held in ten tries of ten, and the older tests in `missing.rs` and `payments.rs` passed.

But honest payments in flight look just the same. With honest gateways, and one payment in flight at each read, an unpaid invoice was still held 17 s after its deadline, and nothing would have ended that. Without the change it expired.
A held invoice tells its payer not to pay, and fails `/health`. So every busy shop would suffer for good, to guard one that has no honest gateway.

We then tried leaving out payments that are dated after the read, when the service waits for its books to reach the read's sum. If they do not, it doubts them and searches, as for any shortfall.
It was run in the tests' harness, with 20 payments of 10.00 a second, each shown 150 ms after it was certified. This is the invoice 42 s after its deadline:

| The invoice, and the payers' gateway | As in the code | Leaving out what is dated after the read | Only what is dated over 1 s after |
|---|---|---|---|
| Its payment is hidden. Batches are certified at once | Expired | Open | **Expired** |
| Hidden. A batch takes 200 ms | Expired | **Expired** | **Expired** |
| Hidden. That gateway's clock is 1 s behind the shop's | Expired | **Expired** | **Expired** |
| Unpaid, and nobody lies. The clocks agree | Expired | Expired | Expired |
| Unpaid, and nobody lies. That clock is 300 ms ahead | Expired | **Still open, and the service kept searching** | Expired |

The middle column was the same on both databases, and on SQLite when counted from the read's start. The others were run on SQLite. The test below still failed with that rule.
Payments that are dated before a read and certified after it cover the hidden one, and a clock that is a little ahead makes honest ones look missing. A margin that spares those catches nothing. So it was not kept.
An exact remedy needs a read that names payments, which is a new message.

## What it cost

Nothing.

## Tests

Expected to fail: `an_invoice_does_not_expire_when_every_gateway_hides_its_payment`, in `crates/merchant/tests/service/missing.rs`. Beside it, `one_honest_gateway_of_four_shows_a_busy_shop_its_payment` passes.

## The independent attack

There is no fix to attack. An independent model read the first attempt, and agrees that a sum cannot tell a hidden payment from one in flight.

## How it was closed

An invoice now expires only on [a proof](../decisions/proving-the-books.md): validators say which of the shop's payments a read counted. The test above is a plain test, and `cli/tests/credits.rs` shows the same on real processes.

That test failed once, at a load of over 200. It opened an invoice for 3 s, and then certified a payment that it dated back. If the machine stalled in between, a read after the deadline rightly found it unpaid.
A pause of 7 s at that point gave the same failure. The tests' gateway now makes no read during that set-up, here and in five other places, and the test passes with the pause.
