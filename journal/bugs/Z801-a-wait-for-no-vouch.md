# Z801: Unfunded transfers leave validators waiting for no vouch

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it by attacking `e20240ab`. Among 100 validators, a quarter of a batch was unfunded. 33 had been told that they might wait for its vouch, and none was sent. By the code, those that are busy then wait about a second.

## The cause

A gateway sends no vouch with over eight shortfalls for each transfer, or quick liars could fill its link. Honest votes can be that long too.

## The fix

Those who may be waiting get the long vouch, unless its votes average over twice the shortest. Among `f + 1`, that is no longer than an honest one. A message that only ends the wait would need a new version of the wire: validators refuse a batch whose vouch is short.

## What it cost

For such a batch, up to `f` validators are sent a long vouch. Compact links write equal shortfalls once. Quick liars with far longer votes put it off until enough honest ones have voted.

## Tests

`unfunded_transfers_leave_nobody_waiting_for_a_vouch` in `gateway-rules/tests/gateway/vouching.rs` was expected to fail, and now passes.
