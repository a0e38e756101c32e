# Z2002: An `EventSource` gets not one byte, for as long as a gateway has had no quorum

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, while testing [Z1890's fix](Z1890-an-event-source-gives-up.md). A gateway had heard no quorum since its start, and a request with an `EventSource`'s headers got no byte in 130 s. By reading, a proxy would answer 504, on which a browser gives up for good.

## The cause

The wait for the feed to begin had no deadline.

## The fix

After about 20 s, the gateway redirects the request to itself, with status 307.

| Option | Why not |
|---|---|
| Status 200, with only a `retry:` line | That status says that the feed has begun. A page could then miss a payment. |
| The same, with the id `oldest` | A page that asked for new payments would be shown all old ones. |
| Status 503 | The browser gives up for good. |

## What it cost

Browsers follow 20 redirects, which is seven minutes. The page then gets an `error`, and the browser may give up. No browser was run.

## Tests

`a_browsers_event_source_is_kept_waiting_until_its_feed_can_begin` in `cli/tests/gateway/starting.rs`.
