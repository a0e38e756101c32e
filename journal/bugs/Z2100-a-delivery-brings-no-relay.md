# Z2100: A delivery brings no relay, so it gets 503 until somebody pays or reads

> 2027-01-09, `aade21d3`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester. One of four validators was dark, and a link between two others was down. One of those restarted, and stayed `joining`, though the gateway reached all three.
Deliveries, short receipts, lists, views and `/ready` got 503 for as long as nobody paid or read.

Three storms with no links between validators also left one behind that no quorum needed. With the fix, one run of each, on a debug build, did not show that.

## The cause

Only a round, a read or a stranded lock had the gateway offer a relay.

## The fix

It also offers one to each validator whose status says that it is joining, doubting or recovering. No request is needed.

## What it cost

A small message to each such validator every few seconds. A validator uses a relay only for peers that it cannot reach.

## Tests

`a_validator_that_waits_for_its_peers_before_it_votes_is_offered_a_relay` in `gateway-rules/tests/gateway/cut_off.rs`.
