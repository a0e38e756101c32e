# Z32: A gateway under many attacks lost its links, again and again

> 2027-01-02, `42d0338`. **Fixed.**

## How it showed

Under [ten attacks at once](../runs/attacking-a-gateway.md#all-together), on a busy machine, payments took up to 45 s. Links were reset, and a look at a frozen account went unanswered for 178 s.
It takes a shortage of processor time. The same attacks on a quieter machine reset no link, and with 28 busy loops on the same four cores they reset 122 in 90 s.

## The cause

The validators' logs gave the reason for 42 resets of 42: "closed to make room". The gateway was not listed, so it was a stranger.

- Its links ran on the threads that serve requests, and waited among thousands of those. So it read its answers late.
- Those answers filled its address's share at each validator. To make room for the gateway's next request, the validator then evicted the slowest reader at that address, which was that same connection.

A third route was found by reading. Long receipts and pages held their link's whole budget while they waited to be checked, with votes behind them. Lookups that were late were sent again, which made them later.
After 8 s of requests for 128 padded receipts, a gateway served no receipt for over 30 s. To mend this alone did not stop the resets.

## The fix

The links have threads of their own. A connection whose own write is stalled waits for room, and does not press for it. Other callers can still evict it, and it still has only 20 s to read.

Long receipts and pages each have [room of their own](../../crates/gateway/src/engine/bulk_room.rs), and are dropped when that is full. A validator is asked for no receipt while the gateway is behind with it.

## What it cost

Up to eight more threads, and for each link two rooms, each of 4 MiB or one longest answer. A dropped page is asked for again after 3 s. During a flood of requests for padded receipts, an honest request for a receipt may get 503, and must be made again.

A gateway that is starved of processor time is still slow: see [the runs](../runs/attacking-a-gateway.md#after-the-fix-for-z32).

## Tests

`a_stranger_that_fills_its_share_and_reads_late_keeps_its_connection`, in `cli/tests/validator/strangers.rs`, and `a_flood_of_requests_for_long_receipts_stops_no_payment_and_leaves_no_backlog`, in `cli/tests/gateway/exhaustion.rs`, both failed on `42d0338`.
`links_do_not_wait_for_the_threads_that_serve_requests` failed with those threads taken out. It and the tests of the room are in `gateway/src/engine/`.

## The independent attack

Receipts and pages shared one room, so requests for receipts could have a feed's pages dropped: [Z35](Z35-receipts-crowded-out-pages.md). Lost pages were also tried at random, with reboots and restores: see [Z34](Z34-a-cursor-skipped-its-backlog.md).
The ten attacks were [run again](../runs/attacking-a-gateway.md#once-more-on-8379158) for 11 minutes in all, on a starved machine, against an unlisted gateway. No link to an honest validator was reset.
