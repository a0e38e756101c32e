# G2: `/ready` said 200 at a gateway that could pay nobody

> 2027-01-02, `f95fbcd`. **Partly fixed.**

## How it showed

With the gateway's clock 90 s slow, validators refused every batch, and `/ready` said 200 again 4 s after each refusal.

## The cause

The gateway checked that a validator's clock was not behind its own, and not that it was too far ahead.

## The fix

A validator counts as voting only if its clock is less than a minute ahead of ours, which is the age of the oldest batch that it accepts. A validator whose disk is full or hung now says so itself, which is N8.

Nor does one count that has been sent batches for 5 s, and has voted on none. It counts again once it votes, its link is made anew, or it has been sent no batch for 30 s.

**What is left.** A liar still counts if it votes now and then, sends votes that refuse everything, or keeps breaking its link. No probe would help, since it could vote on that. And an idle gateway cannot know who would vote.

## What it cost

If the validators that a gateway needs all stall for 5 s, it is not ready until they vote again, or for 30 s after its last batch. [One older test](../replaced-tests.md#scripted-validators-clocks-are-ten-seconds-ahead-and-not-35000-years) needed truer clocks.

## Tests

`validators_do_not_count_as_voting_at_a_gateway_whose_clock_is_over_a_minute_slow`, in `core/tests/gateway/asking.rs`, failed with the fix taken out. A real gateway on a clock 90 s slow now answers 503, and went on doing so.

## The independent attack

A gateway lost its link to one honest validator of four, and a liar answered its polls and no batch. After 20 s it had paid nobody, and still counted a quorum as voting.
`a_validator_that_withholds_its_votes_does_not_count_as_voting` showed it, and now passes. Only a validator that casts no vote at all is left out, so a backlog does not take a gateway out of its load balancer.

`a_validator_whose_votes_refuse_everything_does_not_count_as_voting` shows what is left, and is expected to fail. Wallets go on to another gateway after 5 s.
