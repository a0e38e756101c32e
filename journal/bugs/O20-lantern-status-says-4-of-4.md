# O20: `lantern status` says "4 of 4 validators vote" when none can

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. After a mass reboot on fast clocks, every `/ready` said `fenced`, and `lantern status` said that the network could lose one more.

## The cause

Only the admin port knew of the fence.

## The fix

The rules now have one [standing](../../crates/validator-rules/src/standing.rs), to which the process [adds](../../crates/node/src/condition.rs) its anchor and its disk. The status on the wire comes from that too. A fenced validator gives the phase `full`, which older gateways already take for one that answers and does not vote. A new phase would have needed a new version of the wire.

## What it cost

`lantern status` cannot tell a fenced validator from a full one. It says `refusing`, and names `/ready`.

## Tests

`validators_whose_fences_are_an_hour_ahead_tell_nobody_that_they_vote`.
