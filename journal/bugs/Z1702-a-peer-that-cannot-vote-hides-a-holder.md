# Z1702: A peer that is heard and cannot vote keeps stranded holders from getting a relay

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of the gateway's fixes. One validator of four was apart from its peers, and another had a slow clock. The gateway confirmed 369 payments in 45 s, but a transfer that the other two had locked stayed open.

## The cause

[Z1015's fix](Z1015-with-only-relays-between-validators-an.md) counted the peers that a holder hears, and not those that can vote.

## The fix

A holder that hears fewer validators than the gateway does is taken to hear all those that the gateway knows cannot vote. If the rest are no quorum, it is offered a relay. A liar that votes for gateways and not for collectors is not counted so. Nobody has tried that.

## What it cost

In that state, relays carry validators' messages, within the usual limit of bytes.

## Tests

`a_holder_that_hears_a_quorum_of_which_one_cannot_vote_is_offered_a_relay` in `gateway-rules/tests/gateway/cut_off.rs`.
