# The check of `a536ca7f`

> 2027-01-10, `a536ca7f`. **A record.**

The tester was a model that wrote none of the product. It recorded what clients sent and got back while nodes failed under load, and held each record to the promises with [the outside check](../../check/README.md).

**No record shows money spent twice, a lost receipt or a wrong ledger. Of three whole runs that ended, two passed, and one failed:** on `a536ca7f`, a subscriber that had missed nothing was told of a gap.
No limit was changed. The only seed that was run twice is the one whose first run could not end.

## The runs

All had release builds, seven validators of which two were Byzantine, and raised priority on a shared machine of 32 cores. They ran one at a time. The check noted no stall of the machine in any that it judged to the end.
Each of those excuses `P8/undecided`, which is [J21](../bugs/J21-split-vote-read.md). The build of `a536ca7f` calls itself `831411b7`, which differs only in a page of the journal.

| Seed | Build | Run | Load average | Transfers | Faults | J21 | Result |
|---|---|---|---|---|---|---|---|
| 46401 | `9e631e92` | The whole timetable | 65 to 103 | 173,932 | | | **Could not run** beyond 453 s (1) |
| 46402 | `9e631e92` | Dark: `cancel-in-outage` twice, a first `false-glance`, `pause-all` | 72 to 95 | 8,420 | 30 | 46 | **Failed:** `D136/never-glanced`, a fault of the new act (2) |
| 46403 | `9e631e92` | Dark: `false-glance`, in TypeScript | 67 to 80 | 43,807 | 13 | 275 | Passed |
| 1 | `9e631e92` | The two runs of `scripts/test-promises` | About 50 | 14,109 | | 64 | Passed |
| 46401 | `9e631e92` | The whole timetable | 49 to 133 | 213,558 | 140 | 678 | Passed |
| 46406 | `9e631e92` | Worst: `merchant-old-machine` twice, `pause-all` | 77 to 105 | 7,110 | 20 | 12 | Passed |
| 46411 | `a536ca7f` | The whole timetable | 23 to 80 | 200,570 | 139 | 542 | **Failed:** [`D40/false-gap`](#a-gap-with-nothing-missed), once |
| 46412 | `a536ca7f` | The whole timetable, `-faulty worst` | 33 to 68 | 166,978 | 127 | 193 | Passed |
| 46413 | `a536ca7f` | Dark: `cancel-in-outage`, `pause-all`, `false-glance` | 31 to 42 | 45,870 | 24 | 252 | Passed |

1. The machine had no `nft`, which the act `lossy` needs. The check now looks for it first. The cut record has no last reads, so only the few checks that need none were run on it, and those held.
2. The act used `lantern pay`, which always reads, so nobody asked the gateway that was to lie. Its guard said so. It now uses the TypeScript SDK.

On `9e631e92` the check took `f + 1` alike witnesses as a proof, as that build did. On `a536ca7f` it demands a quorum.

**The keyring** had one run, of `lantern-lab keyring --restore` on `9e631e92`, among seven with two `worst` liars. A script paused a validator, a gateway twice, the indexer twice, and all five honest validators for 10 s, which covered the keyring's kill and restore.
All 25,000 payments from 5,000 accounts were paid once, and came as deposits. The slowest took 15.5 s. That verdict is the lab's, which shares its author and its code with the keyring.

## What the check gained

It verified compact proofs already: three reads in four ask for one. It never saw the answer 503 `cancelling`, since it waits 4 s and the service 5, and no check looked at that status.

| Check | Demands |
|---|---|
| `D65/no-call-off` | A certified call-off for each payout that was called `cancelled` |
| `D65/cancelling-undone` | That `cancelling` only ever becomes `cancelled`, unless a disk was lost |
| `D65/cancelled-early`, `D65/stays-cancelling` | In `cancel-in-outage`, 503 `cancelling` with no quorum. Then `cancelled` in time, through a kill and with no second request |
| `D136/false-answer`, `D136/never-glanced` | In `false-glance`, that the ledger gains just the payments that two copies were told of, and that the lie was told |

`pause-all` stops every honest validator for over 12 s, so that all meet the rule for pauses at once. [The gaps](../../check/gaps.md) list what is still out of reach.

## The promises, and a verdict on each

The ids are those of [the list](../../check/promises.md). "Held" means that no record refutes it.

| Promise | Ids | Verdict |
|---|---|---|
| Confirmed means a quorum's certificate | P1 | Held |
| A vote is saved before it is sent. No confirmed transfer is lost | P2, D3 | Held. No power was cut |
| At most one certificate for a slot | P3 | Held |
| At most one vote of a validator for a slot | P3 | **Broke** 21 times in 46401 and 24 in 46411, by a count of our own. The check found no life that signed twice, so these are [J22](../bugs/J22-second-signature.md) |
| The supply is fixed, and no balance is negative | P4 | Held |
| An honest sender is confirmed within 30 s with a quorum | P5 | Held. The slowest took 9.3 s in 46411, and 15.3 s in 46412 |
| Anyone can finish a transfer, or deliver a certificate. An equivocator keeps its money | P6, P7, D5 | Held |
| A quorum read, compact or not, reflects all that was certified before it | P8 | **Broke** only as J21 |
| A laggard catches up online. An old or empty disk does so before it votes | P9, P10, D2 | Held, but for J22, and for absences far short of ten minutes |
| A fault costs time, and never a right answer | D1, D6 | Held |
| After a long pause, validators vote again by themselves | The changelog | Held, even for all at once beside two dark or lying |
| The feed shows every payment, or a gap | D39, D144 | Held |
| It reports no gap while logs are whole | D40 | **Failed** once |
| A wallet pays an id once, and its exit codes are true | D46 to D49 | Held |
| A false glance gets no wrong answer | D136 | Held in TypeScript. Rust's was not reached |
| A payout pays once. One that is `cancelled` is never sent, and has its call-off | D64, D65 | Held, also when books and send log went back together |
| Invoices, deposits, statements and indexers | D58 to D74 | Held |
| Thawing, rosters, lossy links, reloads and twins | D106 to D124, D142, D146 | Held |
| A keyring pays an id once, and streams each deposit | Its guide | Held, by the lab's verdict alone |
| 150,000 transfers a second among 100 validators. Overload and pacing | D4 | Not tested |
| Upgrades, anchors' own timetable, screening, reserves, a stolen key, the kernel's edge cases | | Not tested |

The check allows a shop's payouts longer than 30 s, so we timed each to its webhook in 46401 and 46411. Four took longer. Each was unaffordable on purpose, and the service was killed within 0.1 s of taking it, so its cancellation waited for the check's last pass.
In 46412, one payout took 38.3 s and one cancellation 30.5 s. The service was down for 16.5 s and 4.8 s of those.

## A gap with nothing missed

In 46411, a gateway was paused from 254.3 s to 261.1 s. The subscriber `payee`, which uses no SDK, was shown nothing from 254.3 s to 259.6 s. Meanwhile an attacker scattered 6,400 transfers, and validators ran out of their 4 MiB and made two checkpoints.
At 260.8 s it was told of a gap. It had missed nothing: it was shown all 4,917 payments of the run. A feed for three accounts had a gap at the same moment, which the check allowed, and missed nothing either.

That is the shape of [K11](../bugs/K11-a-false-gap.md), which is open, so it has no new number. The record has no cursors, so the cause is inferred, and today's changes to the feed are not ruled out.
The check allows a gap once 10,486 transfers were signed in ten seconds, and the record has 8,864. Nothing points to the machine's load. The run stands as failed.
