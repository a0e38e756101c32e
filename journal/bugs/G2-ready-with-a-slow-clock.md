# G2: `/ready` said 200 at a gateway that could pay nobody

> 2027-01-02, `41281c3`. **Partly fixed.**

## How it showed

With the gateway's clock 90 s slow, validators refused every batch, and `/ready` said 200 again 4 s after each refusal.

## The cause

The gateway checked that a validator's clock was not behind its own, and not that it was too far ahead. And it took a validator's word that it voted.

## The fix

A validator counts as voting only if its clock is less than a minute ahead of ours, which is the age of the oldest batch that it accepts. A validator whose disk is full or hung now says so itself, which is N8.

Nor does one count that has been sent batches for 5 s, and has voted on none. It counts again once it votes, its link is made anew, or it has been sent no batch for 30 s.

Nor does one that leaves a transfer stalled for 5 s, if `f + 1` have voted for that, at most `f` refuse it, none shows a rival, and no receipt has held this validator's vote meanwhile. It counts again once a receipt does, or after 30 s.

**No fix is possible for what is left.** A liar that votes for some payers and not for others still counts. It could vote on any probe, and for every payer until the moment that `/ready` has answered. To leave out all who might do that would be never to be ready.
For the same reason an idle gateway cannot know who would vote.

**Proof.** One honest validator of four is out of reach, and two payers come. The liar votes for the second's transfer, and refuses the first's. In one future it serves only the second, who is its accomplice. In another the first is its accomplice, and it serves everyone else.
The gateway has had the same messages, so `/ready` is wrong in one of them. If it said 503, the liar could have a gateway that pays every honest client taken out of service.

## What it cost

If the validators that a gateway needs all stall for 5 s, it is not ready until they vote again, or for 30 s after its last batch. [One older test](../replaced-tests.md#scripted-validators-clocks-are-ten-seconds-ahead-and-not-35000-years) needed truer clocks.

## Tests

In `gateway-rules/tests/gateway/asking.rs`, `validators_do_not_count_as_voting_at_a_gateway_whose_clock_is_over_a_minute_slow`, `a_validator_that_withholds_its_votes_does_not_count_as_voting` and
`a_validator_whose_votes_refuse_everything_does_not_count_as_voting` each failed before its part of the fix. A real gateway on a clock 90 s slow now answers 503, and went on doing so.
`transfers_that_honest_validators_refuse_leave_them_counted_as_voting` shows that bad transfers do not make a gateway unready.
`a_validator_that_votes_only_for_an_accomplice_does_not_count_as_voting` shows what is left, and is expected to fail. Wallets go on to another gateway after 5 s.

## The independent attack

A gateway lost its link to one honest validator of four, and a liar cast no vote, or only refusals. After 20 s it had paid nobody, and still counted a quorum as voting. The second and third rules came of that. Nobody else has attacked the third.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof fails except for an idle gateway: a 503 breaks no promise, and a liar whose vote is needed can already bring one about by falling silent.

## Another argument, for a second reader

It answers that reader with a history in which no liar's vote is needed. In both, one validator of four is out of reach. A sound transfer has two votes, and the third validator, V, has refused it for 5 s, for want of funds. Other payers get receipts with V's vote.

1. The absent one is honest. V lies, and those payers are its accomplices.
2. The absent one lies. V is honest, and behind, since the liar has given the other two a credit inside [a stock](L2-spoiled-turns.md). Those payers are everyone else.

The gateway gets the same messages. To say 503 in 1 is to say it in 2, at every gateway at once, and load balancers then stop a network that pays.
A rule could weigh how many are paid against how many are stuck, which would make both attacks dearer. It was not built.
