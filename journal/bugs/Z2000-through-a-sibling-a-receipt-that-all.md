# Z2000: Through a sibling, a receipt that all have denied is called "out of reach", with `retry`

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, while testing [Z1003's fix](Z1003-a-pause-of-one-second-at.md). All four validators were up, and had pruned a receipt. A transfer that was sent again at a cut-off gateway got `retry: true` each time, while its home said `retry: false`.

## The cause

Whether every validator had answered was left out of siblings' messages, since older gateways close the link on a field that they cannot decode.

## The fix

The home ends the message's slots with one that nobody can have. An older gateway passes over that, as over any slot that it does not hold.

## What it cost

Through a home of `619b9194`, the answer still has `retry`. That build does not wait for every validator.

## Tests

`a_sibling_calls_a_receipt_gone_just_when_its_home_does` in `gateway-rules/tests/gateway/lookups.rs`.
