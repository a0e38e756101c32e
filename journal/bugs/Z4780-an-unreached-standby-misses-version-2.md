# Z4780: A standby that peers cannot dial never hears that version 2 is open

> 2027-01-10, `ac682283`. Rank 3. **Fixed.**

**Found by** the outside check, [during an upgrade from 0.2.0](../runs/upgrading-from-0.2.0.md#the-outside-check-and-scenarios).

## How it shows

`D6/hung` broke once. After a roster had opened version 2, a standby began with an empty store, at another address than its seat's. Its network folder had no `rosters.json`. It kept up with checkpoints, but stayed `recovering` for the 60 s that the check allows, and never logged the roster.
It gave no vote, payments went on, and every other check held. In the same run, two validators with empty stores and no `rosters.json`, at their own addresses, learnt the roster at once, and voted in about 10 s.

## The cause

A validator [tells its peers its rank](../../crates/validator-rules/src/roster.rs), and one that knows of no roster asks nothing. Peers tell only the seat's address.
So the standby went on recovering by version 1's rules, which its peers had left.

## The fix

Since [version 1 is deleted](../decisions/deleting-version-1.md), an empty store does not start on such a folder, and says to run `lantern roster fetch`. A store that has seen version 2 open starts on any folder, and recovers by lineups, whose reports bring the roster. We first also had it ask for rosters, but the trap passed without that.

## Tests

`an_empty_standby_whose_folder_lacks_the_roster_learns_it`, in [`traps/switched.rs`](../../crates/sim/tests/traps/switched.rs), and the refusals in [`old_stores.rs`](../../crates/cli/tests/validator/old_stores.rs).
