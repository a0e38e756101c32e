# Figures on one machine, before 0.3.0

> 2027-01-10, `ad77b8da`. **A record.** This was the manual's page. [Today's](../../docs/performance.md) has the current figures.

These runs are of real processes on loopback, with real signatures and `fsync`. Most have no distance between the nodes, so they show what a transfer costs, and how the
network bears floods and outages. For latency across the world, see [the runs on many machines](figures-before-0.3.0.md).

Each table gives the latest measurement, and its commit. [The journal](runs-on-one-machine.md) has the earlier and the failed ones, and [the lab's guide](../../crates/lab/README.md) explains the commands.
The machines were virtual, with 32 cores and AVX-512 IFMA, and were shared with other work. One binary's cost can vary by a third between runs there.
Most of these figures are of older code. `6562336` is `2efc42b` with [three small fixes](../incidents/attacking-the-last-changes.md#a-third-round). `c9c473b` has the same validator and gateway as `2efc42b`.
[Costs](#what-a-transfer-costs) are of the current code, `ad77b8da`, in runs that take turns with an older commit's.

## What is missed

| Aim | Measured |
|---|---|
| [One validator](#what-a-transfer-costs) costs 5.5 µs a transfer at the peak | Not measured here. At 150,000 a second it costs 1.2 times what `8cf3c353` did, under a harder load |
| [Validators and gateways together](#what-a-transfer-costs) cost at most 0.8 of what they did in `0a79fc8`, and the rules half | [Missed when last compared](final-runs-on-one-machine.md#the-figures-that-these-replace). No clear gain since `8cf3c353` |
| [A backlog drains](#after-an-outage) at 90% of the network's capacity | Met in 22 freezes of 24. The other two gave 86 and 89%. After a partition, older code often missed it |
| [On two cores](#after-an-outage), no payment waits over 16 s | Met in two runs of three. The other gave 19.4 s |
| [In a surge](#a-surge), goodput stays above 90% of its best second | Met in three runs of four. The other gave 80% |

## What a transfer costs

**One validator, at the full load.** The lab plays the other 99, and twelve gateways.

    lantern-lab solo --committee 100 --wallets 4000000 --rate 150000 --seconds 15 --cores 8

A validator's [rules](../../ARCHITECTURE.md) run on one thread, so more cores cannot speed them up. Most of the rest is checking senders' signatures, which spreads over any number of cores.
Each cell lists [three runs](final-runs-on-one-machine.md), on an otherwise idle machine **without IFMA,** where a signature alone takes 18 µs, and not 5. None made a checkpoint.

| | `8cf3c353` | `ad77b8da` |
|---|---|---|
| The whole process, µs a transfer | 23.9, 24.3, 24.3 | **29.3, 28.5, 29.4** |
| The rules' thread | 0.72, 0.68, 0.72 | **1.25, 1.14, 1.27** |
| p50, ms | 52, 54, 53 | 29, 27, 27 |
| p99, ms | 90, 100, 96 | **254, 252, 252** |
| Peak memory, MiB | 857, 867, 867 | **1,277, 1,278, 1,277** |

Each build ran with its own lab, so **the loads differ.** The newer one holds locks open for a round trip, repeats open transfers, and has some payments wait that long. We have not separated the lab's part in the rise from the validator's.

These runs of older code had IFMA:

| The validator's cores | Offered a second | Seconds | Commit | Settled a second | p99, ms |
|---|---|---|---|---|---|
| 2 | 150,000 | 110, with a checkpoint | `c9c473b` | 149,874 | 344 |
| 12 | 1,000,000 | 10 | `a55f775` | 989,120 | 96 |

**A whole network.** This is the cost of seven validators and two gateways together, in three runs each.

    lantern-lab bench --validators 10 --faulty 3:dark --wallets 4000000 --rate 100000 --seconds 15

| Without IFMA | `8cf3c353` | `ad77b8da` |
|---|---|---|
| All nine, µs a transfer | 220, 206, 215 | 212, 198, 207 |
| One validator | 26.3, 24.9, 25.8 | 25.5, 23.8, 24.9 |
| Its rules' thread | 0.83, 0.72, 0.77 | 0.85, 0.76, 0.83 |
| p99, ms | 1,360, 590, 1,131 | 307, 291, 328 |
| Bytes for a transfer, on all of loopback | 3,054, 2,976, 3,019 | 2,515, 2,518, 2,518 |
| On one validator's link, where the aim is 100 | Not counted | 92, 92, 92 |

The saving of 4% in processor time is less than the spread between runs. With IFMA, on eight cores and at 50,000 a second, the nine cost 0.88, 0.92 and 0.90 of what they did in `fb2a8e5`, the first version.

## Forty million wallets

These show that a validator fits [the recommended machine](../../docs/operating.md#size). The runs of `cf0e075` and `36bbf8f` are of much older code, and have not been repeated.

    lantern-lab solo --committee 100 --wallets 40000000 --rate 150000 --seconds 1800 --disk-budget-mib 10240
    lantern-lab bench --validators 4 --wallets 40000000 --rate 150000 --seconds 800 --outage 600
    lantern-lab scenario scenarios/absence.toml

| At 150,000 transfers a second | Commit | Aim | Measured |
|---|---|---|---|
| Peak memory, over 30 minutes and 29 checkpoints | `cf0e075` | 6,144 MiB | 4,659 MiB |
| Peak disk, in that run | `cf0e075` | 10,240 MiB | 8,442 MiB |
| p99 of its worst ten seconds | `cf0e075` | 1,000 ms | 85 ms |
| From a kill to the first vote, in four runs | `cf0e075` | 30 s | 7.2 to 16.2 s |
| Catching up after ten minutes away, which is 90 million transfers | `2efc42b` | 180 s | 45 s |
| Catching up after losing the disk, beside a peer that lies | `36bbf8f` | 180 s | 25 s |
| Peak memory, in that run, which also had a long absence | `36bbf8f` | 6,144 MiB | 5,794 MiB |

![Latency over 30 minutes at the full rate](../../docs/images/one-machine-solo.svg)

## After an outage

    lantern-lab scenario scenarios/freeze.toml --out run

In each of these [scenarios](../../crates/lab/README.md#scenarios) there is no quorum for 8 s, while the load goes on. No payment should then wait over 16 s, or 20 s in `split`, and the backlog should
drain at 90% of the network's capacity. Those limits apply while the load is at most 70% of that capacity, which the lab measures first. Where there are six runs, three had the shipped wallets and three the impatient ones.

| Scenario | Commit | Runs | Load, of capacity | The slowest payment, s | Drain, of capacity |
|---|---|---|---|---|---|
| `freeze`, with two validators dark | `c9c473b` | 6 | 50 to 65% | 9.6 to 11.3 | 98 to 130% |
| `freeze`, with two attacking | `c9c473b` | 6 | 55 to 76% | 10.6 to 12.1 | **86%** once, and otherwise 96 to 124% |
| `freeze`, with two operators' gateways | `c9c473b` | 3 | 55 to 69% | 9.8 to 10.1 | 103 to 129% |
| `freeze-far-gateways` | `c9c473b` | 6 | 54 to 65% | 9.6 to 11.8 | **89%** once, and otherwise 98 to 135% |
| `freeze`, with all validators on two cores | `c9c473b` | 3 | 83 to 93% | 13.6, 14.1 and **19.4** | 104 to 110% |
| `split` | `c9c473b` | 6 | Near it | 13.2 to 14.9 | |
| `partition` | `260a6af` | 15 | 32 to 83% | 10.3 to 13.4 | **63** to 122%, and under 90% in ten |

In every freeze, at most 1.1 transfers were batched for each one confirmed. The first second of a drain is often slow, which matters most when the backlog is soon gone.
A drain over 100% means that the capacity was measured too low, so these percentages are good only to about a quarter.

## Floods

    lantern-lab bench --validators 10 --wallets 4000000 --rate 15000 --seconds 60 --abuse KIND

An attacker runs beside the honest load, on the same machine. The aim is that honest payments keep a p99 within 1,000 ms. Each row is one run.
Those of `260a6af` had eight cores, and confirmed all 900,000 honest payments. Those of `c9c473b` had sixteen, and lasted 30 s.

| The attacker | [Its kind](../../crates/lab/README.md#floods-and-surges) | Commit | Honest p99, ms | A validator's peak, MiB | A gateway's peak, MiB |
|---|---|---|---|---|---|
| There is none | | `260a6af` | 47 | 503 | 118 |
| Pays as fast as it can, from many accounts | `funded` | `c9c473b` | 414 | 856 | 438 |
| Sends transfers from empty accounts | `unfunded` | `c9c473b` | 120 | 525 | 295 |
| Withholds, abandons and equivocates, straight at validators | `direct` | `c9c473b` | 46 | 647 | 152 |
| Leaves locks that last for ever | `hoard` | `260a6af` | 51 | 511 | 123 |
| Has gateways relay requests with large answers | `relayed-requests` | `260a6af` | 75 | 505 | 180 |
| Dials validators, asks for much, and hangs up | `redial` | `260a6af` | 129 | 549 | 151 |
| Takes every connection that a validator allows | `crowd` | `260a6af` | 122 | 510 | 120 |
| Sends HTTP bodies that never end | `bodies` | `260a6af` | 52 | 503 | 212 |
| Holds idle subscriptions | `subscriptions` | `260a6af` | 393 | 527 | 382 |
| Runs three of the validators | `--faulty 3:worst` | `c9c473b` | 32 | 527 | 130 |

When a fifth of all senders crash for 15 s (`scenarios/crashing-senders.toml`), honest p99 is 29 ms, and the abandoned transfers settle within 1.1 s at the p99.

### A surge

    lantern-lab bench --validators 4 --cores 2 --wallets 4000000 --rate 4000 --seconds 24 --surge 56@6..16

Three runs of `c9c473b` offered three times the network's capacity, or more. Their mean goodput was **80,** 90 and 95% of their best second's. The usual payers kept
a p99 of 402 to 422 ms, every refusal said when to try again, and no gateway passed 740 MiB.

A fourth had `--rate 10000 --surge 18@6..16`, and kept 93%. There the usual payers, who are one client of nine, asked for more than a ninth of the capacity. So they queued too, and their p99 was 6.8 s.

## One gateway, with real wallets

    lantern-lab requests --validators 100 --faulty 33:dark --played 220 --cores 6 --wallets 250000 --seconds 7 --rate R [--tls --connections 2800 ...]

The gateway had six cores of a busy Zen 5, and was `f7058378`, without LTO. The lab played the validators. Links took 0.4 to 0.65 of a core at each rate.

| Each payment comes on | A second | p50, ms | p99, ms | The gateway's µs each |
|---|---|---|---|---|
| One stream | 40,000 | 238 to 240 | 258 | 30 to 33 |
| A kept HTTPS connection | 10,000 | 238 to 240 | 254 to 256 | 144 to 150 |
| A new HTTPS connection | 8,000, which the lab could not keep up | | | 434 |

A wallet sends 550 bytes and gets 5,400, and a handshake adds about 2 KB each way.

**One receipt** with 67 votes is 5,204 bytes, or 12,713 as JSON. Verifying it takes 0.44 to 0.70 ms in Rust.

## Merchants and exchanges

    lantern-lab merchant --validators 4 --wallets 100000
    lantern-lab treasury --validators 4 --wallets 1000

Each figure is one run, in which nothing was lost or paid twice. The time runs until the shop or the exchange has heard of the payment.

| 2,000 a second of | Database | Faults | Commit | p99, ms |
|---|---|---|---|---|
| Invoices | SQLite | The service is killed once | `0c38fa3` | 238 |
| Withdrawals | SQLite | The same | `10b4bf1b` | 1,409, 1,065 and 1,229 |

Those withdrawals took about 3.5 ms of CPU each, summed over the service, the nodes and the lab. [Runs of 8 s](what-thawing-cost.md#withdrawals) had a p99 of up to 3.2 s, and of 0.6 s at half the rate.
The current build has [figures](../decisions/withdrawals-in-batches.md) only from an overloaded machine, for single withdrawals and for batches.
Withdrawals on PostgreSQL have only [figures](../decisions/treasury.md) from before the service read each recipient. There, a pause, a kill, a restored backup and a failover made the p99 19 s.

[The indexer's guide](../../docs/history.md#measured) has that service's figures.

## Thawing

    lantern-lab bench --validators N --faulty F:dark --wallets 100000 --rate R --seconds 10 --two-devices 20

Each range is of [three runs](what-thawing-cost.md#thawing) at `635bbfac`. In each, 200 owners sent two rival payments at once, and none stayed frozen.
The time runs until the owner's next payment is confirmed, and the aim is a p99 of 10 s. It has not been measured among 100, or across a wide area.

| N | F | R | Owners that opened a lane | `thaw_ms` p99 | Other payments' p99, ms | The same without `--two-devices` |
|---|---|---|---|---|---|---|
| 7 | 2 | 10,000 | 21 to 26 | 5,177 to 5,309 | 31 to 33 | 27 to 31 |
| 31 | 10 | 2,000 | 39 to 59 | 5,636 to 6,029 | 35 to 36 | 26 to 28 |
