# C15: One hostile cursor ends a feed at every honest gateway

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
After a cursor of 20 KB, honest gateways refused every request, and the wallet stored that cursor. In TypeScript any bad cursor did it.

## The cause
A cursor was passed on unchecked, and only one kind of refusal made the Rust client start again.

## The fix
Both SDKs refuse a cursor that is long, or is not plain text, whether a gateway gives it or it was stored. That covers the merchant service. When a gateway refuses a cursor, it is asked for `oldest`.

A well-formed cursor can skip payments, and a feed can look healthy and show none. So after 5 s a subscription also follows each gateway with a cursor of its own. A wallet that knows that it lacks a payment asks each for all that it keeps. The merchant service has its own search, and [its own feeds](M6-invoices-expire-after-an-outage.md).

## What it cost
A lasting subscription holds a place at every gateway in its list, and verifies each payment once for each.

## Tests
`a_cursor_that_no_gateway_reads_…` and `a_feed_that_looks_healthy_cannot_hide_a_payment`, in `cli/tests/hostile_gateways.rs`, and `hostile.test.ts`. Outside testing's four cases failed before the fix, and passed after it.

## The independent attack
With the Rust client's two checks of a cursor taken out, the merchant's `a_stored_cursor_that_gateways_refuse_does_not_end_the_feed` was still waiting when it was stopped after 135 s.

A later attack stored a liar's well-formed cursor, and restarted the subscriber. That hid a payment in both SDKs: see [Z48](Z48-a-stored-cursor-hides-a-payment.md).
