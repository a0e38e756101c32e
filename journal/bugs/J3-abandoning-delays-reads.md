# J3: Abandoning transfers faster than they are finished delays reads without bound

> 2027-01-02, `79a8f58`. **Partly fixed.** Since this page, finishing is [four times as fast, and fair among callers](../decisions/reads-under-attack.md), and `many_addresses_that_abandon…` passes.
> It is now [bounded for each payee](#back-pressure-for-each-payee). The bound is large in a large committee.

## How it showed

In the simulator, one caller abandoned 20,480 transfers a second for 8 s, all to one shop. The shop's read then took 24.6 s, and a longer flood takes longer.

## The cause

A read must wait for every lock that pays its account. Validators finish about 5,000 a second, and took locks at any rate.

## The fix

An unauthenticated address that has let a lock grow overdue gets no vote while it has over 32,768 open (`replica/leftovers.rs`), or 64 while gateways wait ([L3](L3-attackers-take-the-processor.md)).
The same flood then delays the read by under 9 s, however long it lasts. Frozen accounts do not count in calm, since no read waits for them.

**A validator's link has a limit too** ([`intake.rs`](../../crates/validator-rules/src/replica/intake.rs)), on the open locks that it was the first to bring in a batch, and [another](Z15-finishing-stops-in-a-backlog.md) on those that it handed over.
Any `f` share 32,768, but each may have 2,048. Beyond that its batches get a vote only on the slots that are held already, so an honest collector can still finish its locks after a partition.
A lock counts for `f` minutes at most, and so does a stranger's. By arithmetic, liars that flood each validator with different locks then add them more slowly than they are finished.

**Waiting reads share their lists of locks** once those take 20 MB (`reads/waits.rs`). An account then has at most two long lists.

## What is left

Each address has its own limit, so many addresses can leave that many each. Until a transfer is overdue, nothing tells it from an honest one, and a new address has no record.
**We tried one limit for all strangers together.** In `many_addresses_that_abandon_faster_than_validators_finish_delay_no_read_for_long` the read then took 9.3 s, and not 24.7. But an honest stranger who asked for a vote during that flood was told `Busy` 22 times of 29, and never without the limit.
One attacker could so keep every unlisted gateway from paying, where today only reads of the accounts that it pays wait. So we did not keep it.

The bound for liars is also large in a large committee. By arithmetic, 33 that flood each of 67 validators apart can leave up to eighteen million locks, which take most of an hour to finish. One address that does so can leave two million, which take five minutes.

**We tried the tightest limit for peers that there can be:** no new batch while any lock of its last is open. In the simulator, three liars flooded each of seven validators apart. Their locks were finished in 8 s, and not 34.
We did not keep it. Two tests in `traps/indebting.rs` then failed, with a collector that sent nothing, and one stuck lock would bar an honest collector, which is how [Z15](Z15-finishing-stops-in-a-backlog.md) stopped all finishing.

Nor would it have fixed a large committee. A voter cannot tell a collector's batch from one that only it was sent, so each liar gets at least one past each honest validator. Among 100 that is 2,211 batches, and about seven are finished in a second.
Smaller batches do not change that number. It would take more collectors, whose certificates every validator must check, or a further round in which voters compare what they were sent.

## What it cost

A stranger's locks once counted for one minute. By arithmetic, one address could then outrun finishing for ever among about 20 validators or more, by leaving other locks at each. Now an address whose locks stay open is held back for up to `f` minutes.
After an outage, an unlisted gateway with that many payments in flight is told `Busy` until some have been finished. A holder at its limit must wait to hand over more, but for batches of up to 16.
If partitions leave every collector at its limit, finishing can wait for `f` minutes. A read that shares a list may wait for two lists' worth of locks.

## Tests

`traps/abandoning.rs`. `a_liar_that_abandons_faster_than_validators_finish_delays_no_read_for_long` was expected to fail, and now passes. `a_liar_leaves_only_so_many_locks…`, `a_strangers_locks_count_for_longer…` and `reads_that_wait_share_their_lists…` fail without their fixes. `many_addresses_that_abandon_faster_than_validators_finish_delay_no_read_for_long` is expected to fail.

## The independent attack

Flooding each validator with other locks showed that the limit for peers could stop all finishing, which was [Z15](Z15-finishing-stops-in-a-backlog.md). The longer count did not lock out an honest stranger: in the simulator, one that was told `Busy` in an outage of 70 s was served within 15 s of its end (`after_an_outage_an_honest_stranger…`). Earlier, the simulator was built so that reads share every list, and each peer may leave only three locks open.
In 400 seeds of each of seven mixes of modes, no read was wrong and no recovery unsafe, though we did not count how often the limit bound. The limit only refuses votes, and recovery takes its locks by another path.

**What is left.** Ever new addresses can abandon over 20,000 transfers a second. Reads of the accounts that those pay then wait without bound. Lying validators can make them wait for minutes, and among 100 validators so can one address.

**What a user can do.** Block those addresses or peers.

## Back-pressure for each payee

Since 2027-01-10, a payee on which strangers hold 16,384 open locks is *crowded* ([`payees.rs`](../../crates/validator-rules/src/replica/payees.rs)). An address may then have open to it only a tenth of what it brought in about the last ten seconds, and an equal part of 1,024 more, which is at least one.
An honest gateway has under a second in flight, so it fits. Whoever abandons must bring nine transfers that settle for each, or a new address for each.

| Option | Why it lost |
|---|---|
| One limit for all strangers | Tried above: it kept out 22 of 29 honest requests |
| A hard cap for each payee | Argued: whoever keeps a popular shop at its cap would have every unlisted gateway's batches refused |
| Refuse the whole batch | Built first, and was [Z7762](Z7762-a-crowded-payee-shuts-out-a-gateway.md). Only the runs beyond its part are refused now |
| Count an address's own locks against it too | Built first. Three older traps failed: one unlisted gateway that pays one shop in a backlog was refused, though its own limit already bounds it |
| A fixed free part for each address | Argued: 64 each lets 312 new addresses a second outrun finishing again |

In the simulator, a new address abandoned 4,096 transfers to one shop every 100 ms, for 6 s. Each validator held up to 124,016 locks before, and holds under 32,768 now. The shop's read takes under 2 s.
Meanwhile an unlisted gateway paid that shop 1,000 times a second, and newcomers paid it once, and another account 199 times. None was refused.

**What it cost.** While a payee is crowded, an unlisted gateway that is new, or whose traffic leaps, must send again what pays it beyond its part. Listed gateways are not counted. A stranger's transfer costs two more hashes, and one more look at its lock.

**What is left.** The limit is each validator's. Strangers that leave other locks at each still add up: among ten the read took 4.2 s, and among 100 it would be about a minute, by arithmetic. Liars' locks are limited as before. Over 20,000 new addresses a second can still outrun finishing, which is [Z71](Z71-a-flood-from-many-addresses.md).

`new_addresses_that_each_abandon_a_batch…` and `a_lasting_flood_from_new_addresses…` fail without it. `strangers_that_flood_each_validator_apart…` is expected to fail.

A tester, which is a model, flooded one shop among four real validators, once for each build, while whole batches were still refused. The shop's slowest read took 2.3 s, against 41.9 s on 0.3.0. The slowest honest payment took 1.4 s against 0.4 through an unlisted gateway, and 0.14 s against 0.18 through a listed one.
