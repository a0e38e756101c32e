# Z802: Liars can take the slowest validators' leave to wait

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it by attacking `e20240ab`. A liar voted promptly on batches of one, and late on the rest. It got the slowest validator's leave to wait for vouches, so a starved one that every large batch needed could [set the rate](Z590-a-starved-validator-sets-the-rate.md).

## The cause

Validators were ranked by the time of all their votes, even those that came too late to matter.

## The fix

They are ranked by how long a transfer has waited for their vote, on average over about the last thousand. A vote that is in no receipt counts as no wait.

## What it cost

Each certificate visits every validator. The rate beside a starved validator was not measured again.

## Tests

`a_liar_cannot_take_the_slowest_validators_place` in `gateway-rules/tests/gateway/vouching.rs` was expected to fail, and now passes.
