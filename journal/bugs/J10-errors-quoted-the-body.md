# J10: A parse error quoted the body, and checking a receipt was charged to nobody

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

One request of 24 MB got an answer of 176 MB. By reading, a flood of `/v1/receipts/check` also held up every delivery.

## The cause

The parser quotes a string that it did not expect. And receipts were checked in the order that they came.

## The fix

A body with a string of over 1,024 bytes is refused before it is parsed. Clients take turns to have receipts checked.

## What it cost

One more pass over each JSON body.

## Tests

`an_error_does_not_quote_a_long_body` and `a_flood_from_one_client_puts_off_another_by_one_turn`, in the gateway's crate, failed with the fix taken out. The first attack now gets 172 bytes, and five addresses make a gateway hold 203 MiB.

## The independent attack

The merchant service had the same fault in its `POST /v1/receipts`, where a shop hands in what a payer gave it: 100 KB got a refusal of 700 KB. It now makes the same check, which is `lantern_http::has_long_string`.
`the_refusal_of_a_receipt_does_not_quote_a_long_body`, in `merchant/tests/service/payments.rs`, failed before that. The indexer takes no bodies.

That route now takes JSON under any content type. By reading, that lets no other site post to it: it needs a key in `Authorization`, which a browser does not add by itself, and the dashboard's cookie does not count there.
