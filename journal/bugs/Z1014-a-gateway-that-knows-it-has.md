# Z1014: A gateway that knows it has no quorum does not pay through its sibling, if enough links are open

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A gateway had lost its link to one validator of four, and another's anchor was down. Its `/ready` said 503, and its sibling could pay. None of ten senders had a receipt in 60 s.

Its script stopped showing this with [A13's fix](A13-the-loser-keeps-the-callers.md), by which a validator that is cut off from its anchor closes its links after 10 s. One that recovers, is full or has a wrong clock keeps them, so the bug remained.

## The cause

Siblings counted open links, and not voters.

## The fix

They count the validators that can vote, as `/ready` does. One that only sheds load still counts here, or every backlog would move between siblings. A sender that was taken back from its home is passed again once this gateway is cut off.

## What it cost

Each tick visits every validator once more.

## Tests

`a_gateway_with_a_quorum_of_links_and_not_of_voters_pays_through_its_sibling` in `gateway-rules/tests/gateway/cut_off.rs`.
