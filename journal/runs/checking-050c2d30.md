# The check of `050c2d30`

> 2027-01-10, `050c2d30`. **A record.**

The tester was a model that wrote none of the product. It recorded what clients sent and got back while nodes failed under load, and held each record to the promises.

**No run spent money twice, lost a receipt or had a wrong ledger.** Nine records hold 684,395 certified transfers and 632 faults.
**Two of the project's own three runs failed.** In one, a payout file took 30.9 s, against 30. In the other, an account that the check meant to freeze did not freeze.
No run was repeated, and no limit was changed.

`050c2d30` is not the last build of 0.3.0. It lacks the wallet's later fixes, among them those of Z3003 and Z3004, and the nonce in place of no reference. Nothing here tests those.

## The runs

Each has three gateways, two indexers, a merchant service, real wallets and a lying gateway. Each record was judged twice: by [the outside check](../../check/README.md), and by an earlier tester's stricter judge, which excuses nothing.
*Chaos* is that tester's patch of the check. Its faults overlap, and its senders and recipients follow Zipf's law. The faults are kills, pauses, cuts, one-way drops, reboots, and stalled, wiped and old disks. Neither tool is in this repository.

The machine was shared. The first three runs had a debug build of `3fbcbd6b`, and four cores each. The others had a release build of `050c2d30`, without LTO.
Five of those ran at once on twelve cores, beside the smaller runs below, and the load average reached 180. So each had well under the four cores that the check asks for. It noted no stall of the machine, and nothing is excused for it.

| Seed | Build | Run | Transfers | Faults | The outside check | What the stricter judge adds |
|---|---|---|---|---|---|---|
| 41001 | `3fbcbd6b` | Chaos, 4 validators, two devices on one key | 37,026 | 62 | Failed (1) | Nothing |
| 41002 | `3fbcbd6b` | Upgrade from 0.2.0, then chaos, 4, a vault | 64,489 | 32 | Failed (2) | One abandoned transfer (3) |
| 41003 | `3fbcbd6b` | Chaos, 4, one dark, anchors | 23,070 | 46 | Passed | Nothing |
| 41011 | `050c2d30` | The whole timetable | 144,006 | 136 | **Failed:** [`P5/late`](#a-payout-file-took-309-s), once | J22, 10 times |
| 41012 | `050c2d30` | The same, `-faulty dark` | 165,063 | 127 | Passed | [19 late payouts](#payouts-waited-335-s-after-a-restart) |
| 41013 | `050c2d30` | `-upgrade-from` 0.2.0 | 95,717 | 42 | **Failed:** [`D121/thaws`](#an-account-did-not-freeze), once | J22, once |
| 41014 | `050c2d30` | Upgrade from 0.2.0, three validators back and forward, then chaos, 4, anchors, a send log in a table | 71,745 | 43 | Failed (2) | Nothing |
| 41015 | `050c2d30` | Chaos, 7, lost packets, no pruning | 33,713 | 75 | Passed | One abandoned transfer (3). A killed validator took 3.1 s to end |
| 41016 | `050c2d30` | Chaos, 4, two devices on one key, a cancellation | 49,566 | 69 | Failed (1) | Nothing |

1. D46 and D49 count each `beaten`, 68 and 118 times. With two devices on one key, that is the right answer. No id was paid twice.
2. No check broke but the excused J21. These timetables leave out acts that the check requires of an upgrade.
3. It was never finished, since its only holder lost its disk within a second. P6 states that limit, and 0.2.0 has it too.

The smaller runs were all of `050c2d30`:

| Run | Result |
|---|---|
| One fault at a time, with each answer judged as it comes. Seed 41021 had 4 validators with one dark, and 41022 had 7 | 60 faults, 1,616 checks, and no finding. Beside a reboot, `insufficient_funds` once took 16.5 s, where D93 says about 8. It is now held back while a validator could still lock the transfer |
| Lost disks and a reboot among 5 and among 6, under ten payers | Both recovered with none dark. Beside a dark one, 6 recovered, and 5 waited until it was back. All 8,329 receipts verified, and ledgers and balances agreed |
| A shop's, an indexer's and five wallets' answers before and after an upgrade from 0.2.0, on SQLite and on PostgreSQL | The default statement differed, as the changelog says, and `dated=recorded` did not. The rest differed only in counters, as it did in a control from 0.2.0 to itself. No id or link was paid again. The first two tries did not start, for want of a module |
| The scripts of Z3001, Z3002 and Z3005 | None shows its bug |

## The promises, and a verdict on each

The ids are those of [the list](../../check/promises.md). "Held" means that no record refutes it.

| Promise | Ids | Verdict |
|---|---|---|
| Confirmed means a quorum's certificate | P1 | Held |
| A vote is saved before it is sent. No confirmed transfer is lost or reversed | P2, D3 | Held. No power was cut |
| At most one certificate for a slot | P3 | Held |
| At most one vote of a validator for a slot | P3 | **Broke** 11 times, each after a lost disk. That is [J22](../bugs/J22-second-signature.md), which is open |
| The supply is fixed, and no balance is negative | P4 | Held |
| An honest sender is confirmed within 30 s with a quorum | P5 | **Broke** for one payout file, and by the stricter judge for 19 payouts of a shop. The slowest lone payment took 19.8 s |
| Anyone can finish a transfer. An equivocator keeps its money | P6, D5 | Held, but for the two transfers of note 3 |
| Anyone can deliver a certificate | P7 | Held |
| A quorum read reflects all that was certified before it | P8 | **Broke** 121 to 685 times a run, and only as [J21](../bugs/J21-split-vote-read.md), an equivocator's withheld receipt |
| A laggard catches up online, and refuses no valid debit | P9 | Held, for absences far short of the brief's ten minutes |
| A node with an old or empty disk catches up before it votes or answers | P10, D2 | Held, but for J22 |
| A fault costs time, and never a right answer. No node ends by itself | D1, D6 | Held |
| Nobody waits for data that can be recomputed | The rule on robustness | Not tested by itself |
| 150,000 transfers a second among 100 validators, within 1 s | D4 | Not tested |
| The feed shows every payment or a gap, and invents nothing | D39, D40, D144 | Held. The stricter judge saw no gap for a subscriber that had missed nothing. D150's `missing` was not tested |
| A receipt can be fetched while it is in the log, and is never denied | D20 | Held |
| A refusal's reason is true | D13, D19 | Held |
| A wallet pays an id once, and its exit codes are true | D46, D47, D49 | Held. See note 1 |
| A cancelled payment is never paid, and `cancel` works after an outage | D112, the changelog | Held, in Rust and in TypeScript |
| A frozen account thaws, also after an upgrade | D106 to D110, D121 | Held for each account that froze |
| An invoice that is paid in time is paid, and does not expire | D58, D59, D116 | Held. A wrong clock at the shop was not singled out |
| A payout pays once, and the statement adds up | D64 to D67 | Held. That an ended period never changes (D149) was not tested |
| An indexer keeps each transfer once, and says when it is behind | D71, D95 | Held |
| With anchors, a reboot is a restart, even beside a dark validator | D102 | Held |
| Among 5 or 6, a recovery needs `2f + 2` others | The changelog | Held |
| Payments go on through an upgrade from 0.2.0, and its data opens in place | D77, D168 | Held, in 11,269 and 86 tests. Validators also went back to 0.2.0 with their stores |
| A real network refuses unsafe settings. Wires 3 and 4 are refused | The changelog | Not tested: every network here was a test network, and none had a build before 0.2.0 |

Also not reached: lineups, which are off, ClickHouse, two merchant instances, the Python SDK and the browser's pages.

## What failed

### A payout file took 30.9 s

In 41011, `lantern payout` began at 62.5 s, and was killed three times on purpose. At 66.8 s every machine rebooted, with no anchors.
The validators ran again at 70.4 s, and doubted their disks until about 86 s. The check counts those 16 s as time with a quorum.
The command gave up at 81.6 s with `unanswered`. Its repeat began at 82.6 s, and ended at 97.1 s, beside a flood, a liar, a paused gateway and a killed indexer. Nobody was paid twice.

Why the repeat took ten seconds after the validators voted again is not known. The crowded cores may be enough. 0.2.0 was not run so, and this has no bug number.

### Payouts waited 33.5 s after a restart

In 41012, the merchant service was killed from 276.3 s to 294.8 s, with payouts on their way. Nineteen payouts then waited until 327.5 s.
Its log says that slots 426 to 485 were still pending, and that a gateway had said `ReceiptExpired`. The outside check allows a shop 120 s, and so passed.

That matches [Z3004](../bugs/Z3004-a-treasury-waits-out-its-timeout.md), which 0.2.0 has too. Its fix came after this build, so the next check should look for it again.

### An account did not freeze

In 41013, `D121/thaws` found no new lane for one of three accounts. The record shows that it needed none.

The act `freeze` shows one rival to three honest validators, and the other to the remaining four. It ran on 0.2.0, before the upgrade.
One of the three answered only after 1.6 s, with a vote that did not cover its rival. It had presumably locked the other, which validators had begun to finish.
So that one could still be certified, and it was. The wallet called it paid, called its rival `beaten`, and paid on in its first lane.

The check takes the split for granted. It should make sure that the account froze, and freeze another if not. It was not changed here, and the run stands as failed.

## One more run, on `dd19841a`

That build has the wallet's later fixes. An author, and not the tester, ran the whole timetable once on it, with `-seed 41101 -faulty dark`, a debug build and four cores of a busy machine.
It had 158,969 certified transfers and 127 faults. Both judges found only J21, 575 times. The check exited with 1, since we had left out the usual `-excuse` for that.
The slowest request to the merchant service took 25.9 s with a quorum.
