# Runs on one machine

> 2027-01-02, `7b4883e`. **A record.** It is of the code up to `260a6af`. [The guide](figures-on-one-machine-before-0.3.0.md) has the latest of each
> figure.

These runs are of real processes on loopback, with real signatures and `fsync`. There is no distance between the nodes, so the
latencies show queues and disks, and not a wide-area network. Every run is a line of
[results/one-machine.jsonl](../../docs/results/one-machine.jsonl), the failed and abandoned ones too, with its command, commit and cores.
[The lab's guide](../../crates/lab/README.md) explains the commands and the figures.

The machine has 32 virtual cores of an AMD EPYC with AVX-512 IFMA, 125 GiB of memory and one virtual disk. It was shared with
builds and tests, and two of these runs usually went on side by side. Each was pinned, with its load and its checker, to the cores
given. Each figure is from one run. Most short runs are of commit `d8cee14`. Those whose names begin with `final-` are of `cf0e075`, and with `behind-` of `9c5705f`.

Two things fall short, and each is told below:

- In a surge, the network kept 72 to 90% of its best second's goodput, and six runs of sixteen were under 80%.
- With busy neighbours a transfer costs a validator 8.2 to 9.2 µs. That is 1.6 to 2.7 times the bare check of its signature, and the target is at
  most 2. Its rules' thread costs 0.49 to 0.58 of what it did in `0a79fc8`, and the target is at most half.

## Ten validators at 15,000 a second

    lantern-lab bench --validators 10 --wallets 4000000 --rate 15000 --seconds 30 --out run --json

The target is a p99 of 1,000 ms. In every run, every honest payment was confirmed, and no promise was broken.

| With | Run | Cores | p50, ms | p99, ms | Worst 10 s | Also |
|---|---|---|---|---|---|---|
| Nothing | `plain` | 6 | 20.0 | 95 | 121 |  |
| `--faulty 3:dark` | `dark` | 6 | 18.2 | 128 | 158 |  |
| `--faulty 3:slow` | `slow` | 6 | 28.0 | 352 | 422 |  |
| `--faulty 3:lying` | `lying` | 6 | 389 | 1,114 | 1,212 | **Missed**, with a build on the same cores |
| The same, on more cores | `lying-b` | 8 | 18.7 | 37.4 | 54 |  |
| `--hot-sender-rate 5000` | `hot-sender` | 6 | 18.7 | 69 | 82 |  |
| `--crash-rate 0.01` | `crash` | 6 | 29.5 | 114 | 141 | All 4,484 settled, p99 1,229 ms (target 3,000) |
| The same, with `3:lying` | `crash-lying` | 6 | 94 | 311 | 365 | All 4,584 settled, p99 1,491 ms |
| `--reads 1000` | `reads` | 6 | 737 | 3,408 | 4,194 | **Missed**, with a build on the same cores: reads p99 3,113 ms |
| The same, on more cores | `reads-b` | 8 | 21.3 | 211 | 279 | Reads p99 244 ms (target 1,000) |
| `--kill-gateway-at 15` | `gateway-killed` | 6 | 19.5 | 74 | 108 |  |
| `--rolling-restart`, 60 s | `rolling` | 6 | 88 | 606 | 770 | All 12 nodes |
| `--outage 600 --faulty 2:lying`, 680 s | `outage-600` | 6 | 33.3 | 152 | 459 | Current in 11.2 s (target 60) |
| A trace, with `3:lying` | `trace` | 6 | 81 | 360 | 389 | 1% crash; 0.1% each withhold, equivocate and overdraw |

On the last commit that changed a validator, `e741adb`, eight of these were run again, on eight otherwise idle cores each. The p99 was 30 ms
with nothing added, 28 with three dark, 47 with three slow, 37 with three lying, 35 with the hot sender and 46 in a rolling restart. With
liars and crashes it was 47 ms, and crashed transfers settled in 1,327. Reads took 113 ms. Their names begin with `last-`.

![Latency over time, with one validator cut off for ten minutes and two lying](../images/one-machine-outage.svg)

![Latency over time, as every node is killed and started in turn](../images/one-machine-rolling.svg)

![Latency against load, for ten validators](../images/one-machine-load.svg)

Each point is 12 s of load, with all ten validators, both gateways and the load on 12 cores.

## Chaos

    lantern-lab bench --validators N --wallets 100000 --rate 500 --seconds 60 --reads 20 --crash-rate 0.01 --chaos SEED

The seeds take turns at 7 validators, 7 with a liar, 10 with two liars, and 4. Of seeds 1 to 20, nineteen broke no promise.
Seed 4 reported P6 broken for one crashed transfer, which was due about a second before a validator was wiped, while two of the
four were paused. The lab demanded that a transfer settle even if its only holder had lost its disk.
[That test was replaced](../replaced-tests.md), and the seed passes the new one. All twenty seeds were run again on `e741adb`, and
on `cf0e075` with their stores in memory, and none broke a promise. Nor did 100,000 seeds of the simulator, on each.

## Forty million wallets

    lantern-lab solo --committee 100 --wallets 40000000 --rate 150000 --seconds 1800 --disk-budget-mib 10240

The code is `cf0e075`, on 16 cores. The other 16 ran the simulator, chaos and the tests, with their files in memory.

| For 30 minutes | Target | Measured |
|---|---|---|
| Confirmed | 270,000,000 | 270,000,000, with 29 checkpoints |
| Peak disk | 10,240 MiB | 8,442 MiB |
| Peak memory | 6,144 MiB | 4,659 MiB |
| p99 of the worst ten seconds | 1,000 ms | 85 ms. The slowest payment took 173 |

![Latency over 30 minutes at the full rate](../../docs/images/one-machine-solo.svg)

Three earlier starts, on older code, did worse. We spoilt the first by running chaos on its cores. The second reached 6,271 MiB after nine
minutes, which was [a defect, and is fixed](../incidents/ledger-pages.md). The third had one stretch of 14 s with a p99 of 3.5 s, while four
more validators shared its disk. We have since seen a neighbour's write of 2 GB stall every sync for 410 ms. Give a validator its own disk.

**A restart** took 7.2, 10.6, 11.4 and 16.2 s from the kill to the first vote, against a target of 30 s. Those are four runs of `solo` with
`--seconds 300 --restart-at T`, for T from 170 to 215, so that they fall all round a checkpoint's cycle. Each had an eight-core machine of its own, and is in
[results/many-machines.jsonl](../../docs/results/many-machines.jsonl). The files were probably in the page cache.

### Ten minutes away, and a lost disk

    lantern-lab bench --validators 4 --wallets 40000000 --rate 150000 --seconds 1010 --faulty 1:lies-as-source \
        --outage 600 --wipe-at 810 --disk-budget-mib 10240

One validator lies in its feed and its blobs. Another is cut off for ten minutes, and later a third is wiped. The code is `36bbf8f`, on 30 cores.

| | Target | Measured |
|---|---|---|
| Current after missing 90 million transfers | 180 s | 47 s. It stopped voting for 2.7 s, to install |
| Current after losing its disk | 180 s | 25 s |
| Confirmed | 151,500,000 | All, with a p99 of 95 ms, and 356 in the worst ten seconds |
| Peak memory and disk | 6,144 and 10,240 MiB | 5,794 and 8,444 MiB |

Every final ledger was compared, and no promise was broken. An earlier try, on older code and 12 cores, was abandoned when its load fell behind.

A shorter run of `b59e702`, `absence-150`, had `--seconds 290 --outage 150 --wipe-at 220`, and its stores in memory. The two were current in 24 and 30 s. All 43,500,000 were confirmed, with a p99
of 56 ms, and no promise was broken. Memory peaked at 5,609 MiB, and disk at 8,440.

![Latency through an outage and a lost disk](../images/one-machine-absence.svg)

**Withheld receipts.** This took the steps of what is now `scenarios/withheld.toml` on nine eight-core machines, for 450 s at 150,000 a second, with
`cf0e075`. It kept back 4,500 receipts that no validator could finish, the oldest through six checkpoints and their prunings. All were then
delivered, and all paid. The ledgers agreed, and no promise was broken.

## What a transfer costs

    lantern-lab solo --committee 100 --wallets 40000000 --rate 150000 --seconds 110

The targets are a rules' thread at half its cost in `0a79fc8`, and a whole process at twice the bare cost of verifying a signature. `solo` sends a batch
every 60 ms from each of twelve gateways, and no vouches, so every signature is checked. These runs alternate `0a79fc8` with `a55f775` (less the
commit `26cec77`), on eight cores shared with the lab, while the other cores were compiling. Their names begin with `cheap-`.

| Pair | Seconds | Checkpoints, old and new | Rules, µs, old and new | Ratio | Process, µs, old and new | Bare, µs | New process ÷ bare |
|---|---|---|---|---|---|---|---|
| 1 | 45 | 1 and 1 | 1.57 and 0.82 | **0.52** | 9.8 and 8.2 | 3.0 | **2.7** |
| 2 | 45 | 1 and 1 | 1.70 and 0.98 | **0.58** | 10.3 and 9.2 | 5.5 | 1.7 |
| 3 | 45 | 1 and 0 | 1.72 and 0.88 | **0.51** | 10.7 and 8.3 | 5.0 | 1.6 |
| 4 | 110 | 1 and 1 | 1.74 and 0.85 | 0.49 | 10.0 and 8.2 | 4.2 | 1.9 |

The short runs had `--checkpoint-kib 600000`. The third made no checkpoint on the new code, which flatters it, so we added the fourth.

**Neither target is met in every run.** The last column is mostly noise in its divisor: the bare check is timed for a tenth of a second, and gave 3.0 to 6.5 µs
over these eight runs. [The journal](../decisions/cheap-validators.md) has the parts, and what was tried.

| Validator's cores | Offered a second | Seconds | Checkpoints | Settled a second | p99, ms | Process, µs | Rules, µs |
|---|---|---|---|---|---|---|---|
| 2 | 150,000 | 45 | 0 | 149,602 | 168 | 9.3 | 0.98 |
| 2 | 150,000 | 110 | 1 | 149,884 | 76 | 7.2 | 0.69 |
| 12 | 1,000,000 | 10 | 0 | 989,120 | 96 | 5.7 | 0.53 |

What is offered in a run's last tenth of a second settles after it, and is not counted.

With ten validators, three dark, at 100,000 a second for 15 s on twelve cores, that build's seven validators and two gateways together took 58.7, 60.2 and 59.7 µs for
each transfer. Run alternately, `0a79fc8` took 73.0, 67.7 and 72.3. That is **0.80, 0.89 and 0.83**, and the target is at most 0.8. Those six runs' results were not kept.

### Earlier versions

These are of `cf0e075`. The short runs had the machine nearly to themselves, and make no checkpoint.

| Run | Seconds | Whole process, µs | Bare, µs | Ratio |
|---|---|---|---|---|
| `final-n100-a`, `-b` and `-c` | 30 | 7.0, 7.2 and 6.6 | 4.5, 3.0 and 3.0 | 1.6, **2.4** and **2.2** |
| `behind-n100-a`, `-b` and `-c`, on `9c5705f` | 30 | 7.7, 7.5 and 7.7 | 3.9, 3.0 and 3.0 | 2.0, **2.5** and **2.6** |
| `solo-30min`, with checkpoints and a busy machine | 1,800 | 10.5 | 3.1, timed before the machine was busy | **3.4** |
| `final-noifma`, without IFMA | 15 | 19.6 | 12.9 | 1.5 |

Run alternately for 20 s, `cf0e075` cost 8.2, 7.8 and 6.9 µs, and `9c5705f` 7.3, 6.6 and 7.5.

An earlier version gave these, beside other work. They show that the cost hardly depends on the committee.

| Committee | Run | Whole process, µs | Bare, µs | Ratio |
|---|---|---|---|---|
| 100 validators, 30 minutes, with checkpoints | `solo-30min-c` | 10.0 | 5.1 | 2.0 |
| 100 validators | `n100` | 9.1 | 5.0 | 1.8 |
| 100, a batch every 80 ms | `n100-80ms` | 8.0 | 3.5 | 2.3 |
| 31 | `n31` | 7.8 | 4.8 | 1.6 |
| 10 | `n10` | 7.9 | 3.4 | 2.3 |
| 4 | `n4` | 8.5 | 4.4 | 1.9 |
| 100, no IFMA, `fast`, 75,000 a second | `noifma-fast` | 33.4 | 26.8 | 1.2 |
| 100, no IFMA, `conservative`, 75,000 a second | `noifma-conservative` | 26.6 | 18.4 | 1.5 |

![A transfer's cost against the committee's size](../images/one-machine-cost.svg)

With `--cores`, the validator has those cores to itself. The first four runs are offered more than they can take, for 8 s.

| Validator's cores | Offered a second | Settled a second | µs each | p99, ms |
|---|---|---|---|---|
| 1 | 240,000 | 180,548 | 5.5 | 2,720 |
| 2 | 480,000 | 333,360 | 6.0 | 3,375 |
| 4 | 900,000 | 893,097 | 4.3 | 590 |
| 8 | 1,400,000 | 1,047,249 | 5.1 | 2,785 |
| 8, for 40 s, with a checkpoint | 500,000 | 498,354 | 5.2 | 93 |
| The same, on `9c5705f` | 500,000 | 498,681 | 6.1 | 174 |

Eight cores hold 500,000 a second, with the one thread that runs the rules busy for 43% of the time. That thread was then the limit, at about a million.

![Throughput against cores](../images/one-machine-cores.svg)

## Thirty-one validators

    lantern-lab bench --validators 31 --wallets 12400000 --rate 46500 --seconds 30 --faulty 10:lying

| Run | Cores | Confirmed, of 1,395,000 | p50, ms | p99, ms (target 1,000) | µs a transfer |
|---|---|---|---|---|---|
| `v31` | 20, of which a build took about 8 | 1,395,000 | 1,130 | **22,544** | 10.4 |
| `v31-b` | 24 | 1,395,000 | 61 | 274 | 10.9 |
| `final-v31` | 32 | 1,395,000 | 34 | 240 | 9.9 |
| `behind-v31` | 32 | 1,395,000 | 35 | 117 | 10.1 |

No promise was broken in any. The first had fewer cores than the 17 that its processes need.

## Floods and surges

    lantern-lab bench --validators 10 --wallets 4000000 --rate 15000 --seconds 60 --abuse KIND

These are of `260a6af`, each on an eight-core machine that it shared with its attacker. All 900,000 honest payments were confirmed in each, and no node exited.

| Kind | None | `hoard` | `letters` | `redial` | `crowd` | `bodies` | `subscriptions` |
|---|---|---|---|---|---|---|---|
| Honest p99, ms | 47 | 51 | 75 | 129 | 122 | 52 | 393 |
| A validator's peak, MiB | 503 | 511 | 505 | 549 | 510 | 503 | 527 |
| A gateway's peak, MiB | 118 | 123 | 180 | 151 | 120 | 212 | 382 |

The hoarder's money ran out in a second or so, and it did not stop four validators with budgets of 256 MiB either. In the crowd, a restarted gateway had its links back in 186 ms.
Every new merchant was served, within 365 ms. One staked sender sustained 5,000 transfers a second, at a p99 of 39 ms.

The older kinds were last measured with this:

    lantern-lab bench --validators 4 --wallets 1600000 --rate 6000 --seconds 20 --abuse KIND

The flood shared six cores with the network. The target is an honest p99 of 1,000 ms, and every kind met it. The rates count what
the flooder got rid of, which includes what was dropped unread.

| Kind | To gateways, a second | To validators | Honest p99, ms | Settled p99, ms |
|---|---|---|---|---|
| `forged` | 4,228,761 | 983,193 | 83 | 1,671 |
| `unfunded` | 5,280,819 | 2,863,360 | 76 | 97 |
| `tiny-batches` | 8,008 | 32,094 | 90 | 146 |
| `reads` | 355 | 745 | 59 | 83 |
| `idle` | 737 | 1,341 | 168 | 260 |

Each was run again on `32888bc`, on ten cores, as `abuse-d-KIND`. In the same order, the honest p99 was 62, 182, 58, 83 and 26 ms.

    lantern-lab bench --validators 4 --cores 2 --wallets 4000000 --rate 10000 --seconds 24 --surge F@6..16

For a surge, the four validators shared two cores, and the gateways and the load had eight others. What two cores can carry moved
between 63,000 and 89,000 a second with the rest of the machine's work. So each surge alternated with a run near that capacity.
The code is `32888bc`, and the names begin with `surge-d-`.

| Run | Offered a second | Goodput, mean | Of its best second | Goodput near capacity | Refused in, p50 and p99 | Normal after | Validator's memory |
|---|---|---|---|---|---|---|---|
| `x24` | 240,000 | 73,718 | 84% | 72,070 of 80,000 | 5.1 and 139 ms | 2 s | 616 MiB |
| `x24-2` | 240,000 | 80,708 | **72%** | 79,723 of 80,000 | 5.0 and 115 ms | 2 s | 642 MiB |
| `x24-3` | 240,000 | 89,321 | 90% | 79,788 of 80,000 | 4.8 and 7.9 ms | 2 s | 660 MiB |
| `x30-1` | 300,000 | 75,228 | **79.9%** | 65,502 of 110,000 | 5.1 and 139 ms | 1 s | 618 MiB |
| `x30-2` | 300,000 | 72,696 | 87% | 63,111 of 110,000 | 5.2 and 162 ms | 1 s | 616 MiB |
| `x30-3` | 300,000 | 65,640 | 83% | 72,079 of 110,000 | 5.2 and 143 ms | 1 s | 609 MiB |

That is 2.7 to 4.6 times capacity. Every refusal gave a time to retry, and recovery beat its 5 s. Goodput was 91 to 115% of that in the
run beside it, though the second and third of those did not fill the validators. **Against the surge's own best second, two runs of
six missed 80%.** The usual payers are one client of nine, and get a ninth of the room. That is less than they offer, so their p99 was 5 to 8 s.

Six more on `9c5705f` gave 66,285 to 79,977 a second. That was 88, **76** and **72%** of the best second at 240,000 offered, and 83, 85 and 84% at 300,000.
Each was normal again within 2 s.

Four more on `891df62` gave 67,989 to 73,559 a second: **76** and 86% at 240,000 offered, and **75** and 84% at 300,000. Each was normal again within 2 s.
The five floods ran beside those, and honest p99 was 631, 451, 110, 33 and 26 ms. We put the first two down to a new cost for each refused transfer, and removed it. `forged` then gave 93 ms, but ran alone.

Before [the changes](../incidents/backlogs.md), `surge-before-1` confirmed 40,761 of 180,000 a second, 65% of its best second. Two older runs,
`surge` and `surge-b`, had the gateways on the validators' cores. They kept 63% and 54%, and took up to 655 ms to refuse at p99.

## A stall, with a bare quorum

    lantern-lab bench --validators 4 --faulty 1:dark --cores 3 --gateways 4 --wallets 2000000 --rate 85000 --seconds 30 \
        --crash-rate 0.01 --stall-at 8

Each validator has one core, which this rate nearly fills. One is frozen for two seconds, and nothing can be confirmed meanwhile.
*Drained* is the time from its return until payments that come due have a p99 under a second again.

| Code | Runs | p99, ms | Slowest, ms | Sent again | Drained |
|---|---|---|---|---|---|
| `c1f881e` | `stall-before-2` | 12,976 | 23,117 | 3,711,284 | Not while the load ran |
| `f76ba97`, with vouching | `stall-v-1`, `-2` | 3,015 and 2,982 | 5,457 and 5,943 | 731,992 and 726,055 | 4 and 4 s |
| `32888bc` | `stall-d-1`, `-2` | 2,015 and 1,901 | 3,581 and 2,539 | 212,513 and 139,236 | 2 and 0 s |
| The same, with `--copies` | `stall-d-copies-1`, `-2` | 1,901 and 1,966 | 3,282 and 4,822 | 212,564 and 251,335 | 0 and 2 s |

The last six alternated. The first ran earlier, on a busier machine. Copies made no difference that these runs can show. Of the runs
on the code between, `stall-b-2` did not drain either: its validators' cores were full before the stall and throughout. A backlog drains only
at the capacity that is spare.

## After an outage

    lantern-lab scenario scenarios/freeze.toml --out run

Seven validators carry 30,000 transfers a second, and have no quorum for 8 s. No payment should wait over 16 s, provided that the load is at most 70% of
capacity. These runs are of `bdb5f46`, most of them on a slower machine. They are in [the journal](../incidents/draining-beside-the-worst.md), with the failed ones, and not in the file of results.

| With | Runs | Load, of capacity | Slowest payment, s | Batched for each confirmed |
|---|---|---|---|---|
| Two validators dark | 6 | 87 to 89% | 14.7 to **19.2** | 1.06 to 1.11 |
| Two of the worst validators, and more cores | 6 | At most 72% | 9.5 to 10.3 | 1.05 to 1.15 |
| Two operators | 3 | 80% | 10.6 to 11.7 | 1.06 to 1.08 |
| Gateways 75 ms apart | 1 | 43% | 10.1 | 1.06 |

Each backlog drained at 93% of the measured capacity or more. In a surge of three to five times capacity, light clients kept a p99 near 700 ms, but
mean goodput was 76 to 87% of the best second's, short of the target of 90.

Later, each of these had an eight-core machine to itself:

| Scenario | Commit | Runs | Load, of capacity | Slowest payment, s | Drain, of capacity |
|---|---|---|---|---|---|
| `freeze`, with `--cores 2` | `fccea0f` | 1 | 45% | 10.3 | **0.88** |
| `freeze-far-gateways` | `fccea0f` | 1 | 32% | 9.5 | **0.87** |
| `partition` | `fccea0f` | 1 | 52% | **Never: [a deadlock](half-a-second.md#a-deadlock), since mended** | **0.11** |
| `partition`, with that seed | `260a6af` | 15 | 32 to 83% | 10.3 to 13.4 | **0.63** to 1.22, and under 0.9 in ten |
| `starved`, `dead-gateway`, `third-killed` | `fccea0f` | 1 each | | 6.5, 0.6, 0.8 | |

The drain is mostly missed where capacity is high, probably because the backlog is then gone in a few seconds, of which the first is slow.

A validator that was cut off for ten minutes at 150,000 a second, and so missed 90 million transfers, was current 54 s after its return. That was on `fccea0f`, with four validators
and four gateways on six-core machines of their own. All 120 million payments were confirmed, at a p99 of 81 ms.

`scenarios/split.toml` allows 20 s. On `260a6af`, with the machine to itself, the slowest payment took 13.5 s with impatient wallets, and 13.4 s with the shipped ones, in one run each.
An earlier run, with about half of the cores taken by other work, **missed with 25.8 s**.

## What a transfer costs in all

    lantern-lab bench --validators 10 --faulty 3:dark --wallets 4000000 --rate 100000 --seconds 15

The cost is that of seven validators and both gateways, in µs. The target is at most 0.8 of what `0a79fc8` took. Each row is three runs, taken in turn with three of `0a79fc8`.

| Commit | Cores | `0a79fc8` | Now | Ratio | p50, ms, then and now |
|---|---|---|---|---|---|
| `422b853` | 20 | 75.8, 75.2, 74.4 | 56.5, 57.6, 56.8 | **0.74, 0.77, 0.76** | 25 to 29; 48 to 50 |
| `422b853` | 12 | 72.7, 68.8, 69.3 | 58.1, 55.0, 57.1 | 0.80, 0.80, 0.82 | 35 to 57; 57 to 65 |
| `26cec77` | 12 | 71.5, 70.4, 71.3 | 56.9, 58.0, 60.1 | 0.80, 0.82, 0.84 | 41 to 59; 74 to 81 |

So it is met with cores to spare, but not by much, and is missed on twelve, which the run nearly fills. There `0a79fc8`'s gateways are cheaper, probably because work queues and is done in larger lots.
On 20 cores a validator went from 8.3 to 6.5 µs, and the gateways from 17.4 to 11.5. Part of that is bought with batches that are further apart, which is why the median rose.

    lantern-lab scenario scenarios/freeze.toml --cores 2

| Commit | Capacity, a second | Drained, of that | Slowest payment, s | Batched for each confirmed | |
|---|---|---|---|---|---|
| `26cec77` | 43,500 | 0.89 | 15.0 | 1.07 | **Missed**: the limit is 0.9 |
| `422b853` | 37,900 | 1.08 | 14.0 | 1.07 | Passed |

Both ran beside builds. The drain hardly changed, from 38,600 a second to 40,800, so the difference is mostly noise in the measured capacity.

## One gateway, with real wallets

    lantern-lab requests --validators 100 --played 200 --wallets 250000 --seconds 8 --cores 4 --rate R [--tls --connections 3000 ...]

The gateway had four cores, and a TLS link to each of 100 validators that the lab played. A quorum took 134 ms to answer. These are single runs of `26cec77`,
beside builds. On loopback the gateway also pays for part of the receiver's TCP, but for no network card. Bytes are a wallet's, for each payment, above TCP.

| Each payment comes on | A second | p50, ms | p99, ms | The gateway's µs each | Bytes up | Bytes down |
|---|---|---|---|---|---|---|
| One stream | 25,000 | 209 | 256 | 24 | | |
| One stream | 12,500 | 195 | 238 | 33 | | |
| A kept HTTPS connection | 12,500 | 207 | 248 | 108 | 547 | 5,465 |
| The same, with receipts as JSON | 12,500 | 225 | 320 | 129 | 534 | 12,962 |
| A new HTTPS connection | 6,250 | 199 | 270 | 393 | 2,143 | 7,355 |
| The same, with HTTP/2 | 6,250 | 1,065 | **29% failed** | 678 | 3,131 | 8,196 |
| The same, more slowly (`422b853`) | 3,125 | 174 | 201 | 583 | 2,268 | 7,311 |

In the run that failed, the gateway hung up on wallets, probably because it keeps only 3,072 HTTP/2 connections by default, and 3,000 were open as others closed. The figures
of that row are for each payment that was confirmed. The handshake is TLS 1.3 with X25519 and ML-KEM. A real certificate chain adds a few kilobytes to ours.

**A lone receipt** with 67 votes is 5,204 bytes, or 12,713 as JSON. Verifying it took 0.44 to 0.70 ms in Rust, with AVX-512 IFMA. [How many gateways](../../docs/gateway.md#how-many-you-need) follows from this table.

## One merchant

    lantern-lab merchant --validators 4 --wallets 100000

One merchant service, on SQLite, took 2,000 invoices a second for 30 s, and was killed once. All 60,000 were paid, and none was
lost or counted twice. From the due time, p99 was 274 ms until the invoice was marked paid, 385 ms until the shop had its
webhook, and 291 ms until a plain subscription saw the payment. The target for each is 1,000.
