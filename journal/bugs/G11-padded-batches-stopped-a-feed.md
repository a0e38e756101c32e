# G11: A payer stopped a shop's feed with padded batches

> 2027-01-02, `f95fbcd`. **Fixed.**

## How it showed

A shop that read at 4 Mbit/s was hung up on before its first event was whole, again and again.

## The cause

Receipts were fetched as fast as validators gave them, until 96 MiB waited. An event was also charged twice while it was written, and had 30 s for that, however long it was.

## The fix

After each megabyte of receipts, the gateway fetches no more for that subscriber until those are written. It stays on its connection, so it gets no repeats. A long bundle has an event to itself, and an answer has a second more for each 64 KB.

## What it cost

A slow subscriber falls behind, and may meet a gap if validators prune meanwhile. One with no token can still be evicted while others need the room.

## Tests

`a_payer_cannot_stop_a_shops_feed_with_long_receipts`, in `cli/tests/gateway/exhaustion.rs`, and `a_paused_subscriber_is_given_nothing_until_it_resumes_and_holds_up_no_other`, in `gateway-rules/tests/gateway/feed.rs`, failed with the fix taken out. The first is the attack at a smaller scale.

## The independent attack

Outside testing's own test passes at its full size, with 31 validators and a shop that reads at 4 Mbit/s. The longer time to write now has `a_long_answer_has_longer_to_be_read`, in `http/tests/serving.rs`, which failed with that taken out.
