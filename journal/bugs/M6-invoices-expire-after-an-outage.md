# M6: After an outage, invoices that were paid in time expire

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
After a restart or a pause, new payments came before old ones, and covered the sum that a quorum gave. Overdue invoices expired before their payments came. One gateway could hide a deposit from a busy exchange in the same way.

## The cause
Only a gap or a shortfall put the books in doubt. One gateway was followed. A sum that was given up as missing was allowed for twice.

## The fix
Every start, check-in, search and broken connection puts the books in doubt before anything more is recorded. [Every gateway](Z58-a-fourth-gateway-is-not-heard.md) is followed, each with its own cursor. Doubt is dated after every invoice, whatever the clocks say. Raising `opening_balance` lowers `missing`. If every gateway lies, a busy shop can still be misled: [Z194](Z194-every-gateway-hides-a-payment.md).

## What it cost
Each receipt is verified once for each gateway. A shop that is paid without a pause holds the unpaid invoices from before an interruption until its next pause. Any gateway that it follows can cause that, by hanging up.

## Tests
In `crates/merchant/tests/service/missing.rs`: the two `an_invoice_does_not_expire_while_the_feed_catches_up…`, `giving_up_one_payment…` and `one_gateway_cannot_hide_a_deposit…`.

## The independent attack
One route was missed. A feed whose connection goes silent counts as broken only after 12 s. Meanwhile a search began, its new payments covered the quorum's sum, and an invoice that was paid in time expired. A search now puts the books in doubt too. `an_invoice_does_not_expire_while_a_search_catches_up_beside_stalled_feeds` failed before that, on both databases.

With every gateway hanging up ten times a second, a quiet shop still marked one invoice paid, expired another and sent a payout, on both databases. A busy shop was not tried so.
