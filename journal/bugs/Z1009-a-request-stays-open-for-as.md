# Z1009: A request stays open for as long as its sender keeps paying

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A transfer far ahead of its account's sequence was sent once, while the account paid once a second. Its request stayed open for 78 s. Another tester saw requests held for 39 to 55 s behind a busy sender's earlier ones.

## The cause

The hold was timed for the sender, and each receipt started it again.

## The fix

A transfer behind a gap is timed from its own arrival. One that only waits its turn behind its sender's others stays, since to drop the oldest would leave a gap before all the rest. So a single request has its own limit too, 3 s beyond `max_hold_ms`, and then gets `pending`. A stream's transfers still wait while their sender gets receipts.

## What it cost

A timer for each request. The sweep visits the transfers of senders that have had a receipt.

## Tests

`a_transfer_far_ahead_is_let_go_in_time_though_its_sender_keeps_paying` in `gateway-rules/tests/gateway/holding.rs`. The request's own limit has no test.
