# Z1890: A browser's `EventSource` gives up on a feed that cannot begin yet

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it by reading, as a tester. No browser was run.

## The cause

Since Z1001's fix, a feed with no cursor gets 503 if no quorum has been heard. An `EventSource` never reconnects after any status but 200.

## The fix

A request with the headers of an `EventSource` waits until its feed has begun.

## What it cost

It keeps its place among the subscribers meanwhile.

## Tests

`a_browsers_event_source_is_kept_waiting_until_its_feed_can_begin` in `cli/tests/gateway/starting.rs`.
