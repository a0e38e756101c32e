# Z1018: The pulse says ready while no quorum can vote

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Three validators of four recovered. `/ready` said 503, and `/v1/pulse` told wallets to pay there.

## The cause

The pulse counted any reply.

## The fix

It also needs [a quorum that can vote](Z1014-a-gateway-that-knows-it-has.md).

## What it cost

Each turn of the engine visits every validator once more.

## Tests

`validators_that_answer_and_cannot_vote_are_no_quorum` in `gateway-rules/tests/gateway/cut_off.rs`.
