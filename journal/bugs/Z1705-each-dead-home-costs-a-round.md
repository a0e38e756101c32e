# Z1705: Each partly cut sibling takes a round to find out, so a payment needs over 30 s

> 2027-01-09, `d4ce3c25`. Rank 3. **Open.**

## How it showed

A model found it, as a tester of the gateway's fixes. Four of five siblings had lost their link to one validator, and another validator answered polls and gave no vote. Seven of eight payments at the first took 31.7 s. With only the first cut, they took 20.1 s.

## The cause

A validator counts as withholding once it has had two batches 5 s apart. At a quiet gateway the second leaves only when the first expires, after 10 s, and its senders then sit that round out too. A home that lacks the same link needs a round of its own.

## The fix

None was built, for lack of time to test a change to routing under load. A batch that has waited for 5 s could mark those who owe it a vote. That would shorten each step, but the steps would still add up.

## What it cost

Nothing.

## Tests

`a_gateway_that_needs_a_vote_which_never_comes_soon_pays_through_its_sibling` in `gateway-rules/tests/gateway/cut_off.rs` is expected to fail. It has two gateways, and shows the first 20 s.
