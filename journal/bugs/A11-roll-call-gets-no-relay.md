# A11: A validator that reached its peers only through a gateway never ended its roll call

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. One of four was down, and another had no links to its peers. That one's PostgreSQL restarted, and payments stopped for good.

## The cause

A gateway offered a relay to a validator that turned a batch down. One that calls the roll holds its votes, and says nothing. After a long outage it was also full of held votes, and dropped offers and relayed answers.

## The fix

A gateway also offers a relay to a silent validator, once a batch has lacked a quorum for 2 s, or a sound run keeps falling short. During a roll call, a full validator takes offers and opens relayed messages. It then treats a relayed request as it would a direct one.

## What it cost

A silent validator gets one offer in ten seconds, while its vote is needed.

## Tests

`a_silent_validator_is_offered_a_relay_once_its_vote_is_needed` and `a_roll_call_ends_through_a_relay_though_its_validator_holds_all_the_votes_that_it_can`.
