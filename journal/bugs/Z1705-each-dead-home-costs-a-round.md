# Z1705: Each partly cut sibling takes a round to find out, so a payment needs over 30 s

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of the gateway's fixes. Four of five siblings had lost their link to one validator, and another validator answered polls and gave no vote. Seven of eight payments at the first took 31.7 s. With only the first cut, they took 20.1 s.

## The cause

A validator counts as withholding once it has had two batches 5 s apart. At a quiet gateway the second leaves only when the first expires, after 10 s, and its senders then sit that round out too. A home that lacks the same link needs a round of its own.

## The fix

A batch that has lacked a quorum for 5 s marks those who owe it a vote. A gateway that is thereby cut off also passes on the senders that wait for votes.

An idle gateway cannot know who would vote. So siblings also say which validators they lack, and a gateway that is cut off prefers one that has a quorum without those who withhold votes from it. If there is none it tries the rest, since a liar may vote for them.

## What it cost

A passed sender's first batch may still be out, so validators can vote on it twice.

## Tests

`a_gateway_that_needs_a_vote_which_never_comes_soon_pays_through_its_sibling` in `gateway-rules/tests/gateway/cut_off.rs`. `an_idle_sibling_that_lacks_the_same_link_is_no_home` fails without that preference.
