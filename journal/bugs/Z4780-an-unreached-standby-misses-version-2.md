# Z4780: A standby that peers cannot dial never hears that version 2 is open

> 2027-01-10, `ac682283`. Rank 3. **Open.**

**Found by** the outside check, [during an upgrade from 0.2.0](../runs/upgrading-from-0.2.0.md#the-outside-check-and-scenarios).

## How it shows

`D6/hung` broke once. After a roster had opened version 2, a standby began with an empty store, at another address than its seat's. Its network folder had no `rosters.json`. It kept up with checkpoints, but stayed `recovering` for the 60 s that the check allows, and never logged the roster.
It gave no vote, payments went on, and every other check held. In the same run, two validators with empty stores and no `rosters.json`, at their own addresses, learnt the roster at once, and voted in about 10 s.

## The cause

This is from the logs and from reading, and no test has confirmed it. A validator [tells its peers its rank](../../crates/validator-rules/src/roster.rs), and one that knows of no roster asks nothing. Peers tell only the seat's address.
So the standby went on recovering by version 1's rules, which its peers had left.

## The fix

There is none yet. A validator that is not voting could ask each peer for its rosters, even if it knows of none.

The guides already avoid it: run `lantern roster fetch` for the standby's folder too, or start it where the validator's address leads.

## Tests

By hand: `scripts/check-promises NEW/lantern -upgrade-from OLD/lantern -seed 2 -excuse P8/undecided`. It has run to its end once. There is none in CI.
