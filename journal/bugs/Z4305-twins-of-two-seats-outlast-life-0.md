# Z4305: Twins from before the switch can outlast every seat's leaving life 0

> 2027-01-10, `66bc7c88`. Rank 2. **Open.**

## How it showed

[Security](../../docs/security.md#old-and-lost-disks) says that such a twin can sign rivals only until one of the two has heard from `r` voters. [A third reader](../runs/attacking-lineups.md) got two receipts after that, in the simulator.

Seats A and B each have a process that a standby replaced under version 1. The standbys, C and the liar open version 2, and all leave life 0. The two first processes and the liar are still a quorum, and none of them holds a floor.

On real processes, one such twin went on saying `voting` under version 1 for the 40 s that we watched, with all its links mended. Peers dial the standby, so nobody tells it.

By reading, the limit is also too short for one seat. A twin that passed its survey, and drew the higher name, signs under that name however long ago the other left.

## The cause

The proof of lineups needs each life to have one history, and life 0 has two. Version 1 could spend twice in the same way, so this is no new fault.

## What would mend it

No rule can reach processes that hear only each other and liars. So the limit must say that it lasts until those processes end.

## Tests

`leaving_life_0_shuts_out_the_twins_of_two_seats`, in [`traps/third_reading.rs`](../../crates/sim/tests/traps/third_reading.rs).
