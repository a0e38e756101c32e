# The check of `9c5cc362`

> 2027-01-10, `9c5cc362`. **A record.**

The tester was a model that wrote none of the product. It recorded what clients sent and got back while nodes failed under load, and held each record to the promises.

**No record shows money spent twice, a lost receipt or a wrong ledger. But no run of the outside check passed, and no run with the worst liars reached its end.**
No limit was changed. One run was repeated, with a mended lab, to find out whose fault its failure was.

`4ea06a47` has version 2 of the rules, private snapshots, metered deliveries and the deposit's marker. `9c5cc362` adds the new overload and siblings, the fixes of Z4302 to Z4304, and changes of keys. Neither has the fix of Z4330.

## The runs

All were debug builds, on a shared machine of 32 cores whose load average was mostly between 100 and 290.
Each record of [the outside check](../../check/README.md) was also judged by an earlier tester's stricter judge, which excuses nothing and is not in this repository. The check excused only `P8/undecided`.

| Seed | Build | Run | Cores | Transfers | Faults | Result |
|---|---|---|---|---|---|---|
| 43301 | `4ea06a47` | The whole timetable | 4 | 178,914 | 140 | **Failed:** `D68/health` ([Z4330](../bugs/Z4330-one-unit-puts-every-deposit-in-doubt.md)), and `D2/indexer-denies` ([Z4332](../bugs/Z4332-a-wiped-indexer-is-slow-to-refill.md)) |
| 43302 | `4ea06a47` | `-upgrade-from` 0.2.0 | 4, with 43303 | 134,015 | 31 | **Failed:** [it ran out of time](#two-runs-on-four-cores), after the upgrade, the roster and the thaws |
| 43303 | `4ea06a47` | `-faulty worst` | 4, with 43302 | 61,816 | 108 | **Failed:** `P5/late` 14 times, `D17/slow-read` 36 times, and [it ran out of time](#two-runs-on-four-cores) |
| 43304 | `9c5cc362` | The whole timetable | 8 | 198,231 | 139 | **Failed:** `D2/indexer-denies` (Z4332), and [`D40/false-gap`](#a-gap-with-nothing-missed) |
| 43305 | `9c5cc362` | [Overlapping faults, private snapshots and twin deposits](#private-snapshots-and-deposits) | 4 | 39,587 | 70 | **Failed:** `D63/deposit`, through the tester's own workload |
| 43306 | `9c5cc362` | `-upgrade-from` 0.2.0 | 8 | 54,866 | 14 | Stopped after three minutes, to free the machine |
| 43307 | `9c5cc362` | The lab: two keys of seven replaced, a liar, crashing senders, a restart, a wipe and a dead gateway | 4 | 44,401 | 4 | **Failed:** P5 and P6, through a bug of the lab ([Z4331](../bugs/Z4331-the-labs-senders-keep-the-old-committee.md)) |
| 43307 | `9c5cc362` | The same, with that mended | 8 | 44,528 | 4 | Passed. The slowest payment took 7.2 s |
| 43308 | `9c5cc362` | `-faulty worst` | 16, with others | 41,719 | 34 | Stopped after 100 s, to free the machine |
| 43309 | `9c5cc362` | `-upgrade-from` 0.2.0 | 8 | 135,045 | 52 | **Failed:** `D68/unanswered`, three times, by up to 1.4 s ([Z4333](../bugs/Z4333-payout-requests-wait-out-lossy-links.md)) |

A run that did not end has no final ledgers, so the check applies only its limits on time. The stricter judge still compares receipts, votes and reads.
In the two that were stopped, it found only J21. A first start of 43305 ended at once, since its folder's name was taken.

## The promises, and a verdict on each

The ids are those of [the list](../../check/promises.md). "Held" means that no record refutes it.

| Promise | Ids | Verdict |
|---|---|---|
| Confirmed means a quorum's certificate, and none is lost or reversed | P1, P2, D3 | Held. No power was cut |
| At most one certificate for a slot, also beside a twin | P3, D142 | Held |
| At most one vote of a validator for a slot | P3 | **Broke,** 23 and 24 times in the plain runs, and only at validators that had a twin or lost a disk. No one life voted twice. That is [J22](../bugs/J22-second-signature.md) |
| The supply is fixed, and no balance is negative | P4 | Held |
| An honest sender is confirmed, and a read ends, within 30 s with a quorum | P5, D17 | **Broke** in 43303. In the plain runs, the slowest lone payment took 6.6 s, and the slowest read 8.8 s |
| Anyone can finish a transfer, or deliver a certificate | P6, P7, D5 | Held, but was late in 43303. In 43302, one waited while its only holder was cut off. No run filled the meter of deliveries on purpose |
| A quorum read reflects all that was certified before it | P8 | **Broke,** only as [J21](../bugs/J21-split-vote-read.md), an equivocator's withheld receipt |
| A laggard, or a validator with an old or empty disk, catches up before it votes | P9, P10 | Held |
| So does an indexer | D2 | **Late,** as Z4332. It said "not yet", and denied nothing |
| A restart beside a private snapshot loses nothing | The changelog | Held, in 43305 |
| Two devices are never told "paid" for one deposit | The changelog | Held, in 59 pairs |
| Payments go on through a change of keys | D120 | Held, once the lab was mended. Two new keys beside a liar are more than `f`, and payments paused for seconds |
| The feed shows every payment or a gap, and invents nothing | D39, D40 | Held. But in 43304 a subscriber with no SDK got a gap, though it had missed nothing |
| A wallet pays an id once, a cancelled payment is never paid, and a frozen account thaws | D46 to D49, D106 to D112 | Held |
| An invoice that is paid in time is paid, a payout pays once, and the statement adds up | D58 to D67 | Held. No run aimed at the new holds |
| A shop comes right by itself | D68 | **Broke** once, as Z4330. Its answers were late in 43302, 43303 and 43309 |
| Payments go on through an upgrade from 0.2.0, its data opens in place, and a roster opens version 2 | D77, D168 | Held, to the final ledgers in 43309 |
| 150,000 transfers a second among 100 validators, within 1 s | D4 | Not tested |

Also not reached: a gateway in overload, the timetable of anchors, the refusals of a real network, going back to 0.2.0, and the SDKs of TypeScript and Python.

## What failed

### Two runs on four cores

The tester ran 43302 and 43303 together, on four cores that others' builds also used. That was a mistake: the check asks for four each. Both met its limit of 15 minutes.

In 43303, a wallet's payment took 49 s with a quorum, and reads gave up after 45 s. The stricter judge adds late deliveries, late finishing, and requests to the shop that had no answer in two minutes.
The machine is the likely cause. Syncs took up to 4 s, and the check got a third of its samples of validators. With more cores, 43308 played `storm` in 9 s and `fill` in 29 s, against 33 and 183, and its slowest read took 9.8 s.
That is no proof, and **the worst liars still need a whole run.**

In 43302, the stricter judge found 16 requests to the shop that took over 30 s. All came before the shop's own upgrade.

### A gap with nothing missed

In 43304, one feed of three accounts got a gap, and missed no payment. Nine seconds before, validators with their 4 MiB spent had all made a checkpoint within 20 ms, and a gateway had just been cut off.
That looks like [K11](../bugs/K11-a-false-gap.md), which is open, and no excuse was made for it. The record has no cursors, so this is inferred.

### Private snapshots and deposits

No timetable of the check stops checkpoints, or has a real wallet pay a deposit link. So 43305 used the earlier tester's patch for overlapping faults, with `-turn-ms 30 -checkpoint-kib 256 -budget-mib 1024`, so that checkpoints seldom came.
Validators kept 184 private snapshots, while they were killed, paused, rebooted, wiped and rolled back. Their final ledgers matched the receipts.

Two owners each paid one link from two devices at once, with one amount. In 54 pairs both were told "paid", and two transfers were certified. In five, one device said that it had signed nothing, and one transfer was. Each transfer had its own webhook.
`D63/deposit` takes each deposit's amount to be unique, so it counted those 108 transfers as broken.

The stricter judge also saw `lantern watch` show six payments up to 32 s late, once a gateway that had heard no validator for 30 s was healed. Its list began with the hostile gateway. [The guide](../../docs/gateway.md#many-subscribers) allows a minute for a payment that two gateways hide.
