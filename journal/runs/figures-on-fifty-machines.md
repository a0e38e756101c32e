# Full-size figures on fifty machines

> 2027-01-08, `55e50b09`. **A record.**

These are the manual's figures for builds up to that one, as it gave them. [Performance](../../docs/performance.md) has the present ones.

| Set-up | Validators | Gateways, each beside a share of the load | Wallets | Transfers and reads a second | Packets |
|---|---|---|---|---|---|
| Full size | 100, on 50 eight-core machines | 12, on six-core machines | 40 million | 150,000 and 300 | 60,000 bytes, hardly any lost |
| Third size | 100, on 50 three-core machines | 4, on six-core machines | 6 million | 50,000 and 100 | The same |

Only full size can show that the target is met. The other puts the same load on each link, and costs less to run.

## With small batches

    scripts/many-machines STEP --set-up attacked --seconds 40 ...

Each column is one run of `55e50b09`, less [a few small fixes](../runs/small-batches-at-full-size.md#every-run). None held a checkpoint, and every payment was confirmed. The floor's p99 was 430 ms, some minutes before. Times are in ms.

| | 33 attacking | 33 dark | 33 dark, with a starved machine |
|---|---|---|---|
| Settled a second | 148,000 | 148,700 | **93,300** |
| Confirmed: p50, p99, slowest | 430, 967, 2,404 | 320, 737, 1,652 | **11,272, 27,263, 42,038** |
| The same, p99 of the worst 10 s | 1,065 | 795 | 29,098 |
| Through the Rust SDK, p99 | 868 | 680 | 26,477 |
| Spendable, p99 | 1,147 | 934 | 27,525 |
| Read, p99 | 3,441 | 1,704 | 8,520 |
| Abandoned, p99 | 2,523 | 1,245 | 13,632 |
| For a transfer: a validator's µs, and a link's bytes | 14.7, 103 | 14.1, 108 | 15.8, 109 |
| The most that other tenants took of a machine with two honest validators, in a sample of 10 s | 26% | 27% | 57% |

**The last column broke P5:** 7,487 payments took over 30 s. With 33 faulty, the slowest honest validator sets the network's rate, so give each one cores of its own.

### With hostile senders, on older code

These runs had other machines, whose floor was lower, so they do not compare with those above.

Outside testing ran `8cf3c353` at full size, once for each column. Each run lasted 40 s, or 20 s for the last, so none held a checkpoint. Other tenants took 5 to 8% of the median machine.
The floor's p99 was 324 ms. Hostile senders had machines of their own. Every payment was confirmed, and no promise broke. Times are in ms.

| | 33 dark | 33 attacking | And 6,000 hostile senders a second | 33 dark, offered 500,000 a second |
|---|---|---|---|---|
| Settled a second | 148,700 | 148,600 | 149,700 | 316,900 |
| Confirmed: p50, p99, slowest | 299, 479, 1,176 | 328, 672, 2,213 | 397, 778, 20,090 | 5,308, 17,564, 24,034 |
| Spendable, p99 | 672 | 844 | 1,262 | 17,564 |
| Read, p99 | 1,442 | 4,588 | 8,520 | 4,784 |
| Abandoned, p99 | 1,475 | 2,327 | 16,253 | 9,044 |

In a fifth run the hostile senders shared the gateways' machines, and filled their network. Throughput fell to 45,000 a second, and 6.5% of payments were never confirmed.

## At full size

    lantern-lab scenario scenarios/target.toml --faulty 33:worst --steps ...

These runs are of `2efc42b`, one after another on the same machines. `6562336` has [three more fixes](../incidents/attacking-the-last-changes.md#a-third-round), and has not been run at this size. Each row is one run at 150,000 transfers a second. Times are p99, in ms.
*Settled* is when the recipient can spend the money, and *abandoned* is the same for the transfers of senders that crashed.

| Faults | Seconds | Confirmed | In the worst 10 s | Settled | Abandoned | Reads |
|---|---|---|---|---|---|---|
| 33 attacking | 110 | 623 | 827 | 778 | 1,999 | 1,983 |
| | 110 | 827 | 1,311 | 959 | 2,130 | 2,327 |
| | 110 | 762 | 918 | 909 | 2,015 | 2,097 |
| 33 dark | 110 | 500 | 729 | 655 | 1,442 | 1,589 |
| | 110 | 479 | 827 | 639 | 1,426 | 1,655 |
| | 110 | 492 | 787 | 655 | 1,442 | 1,704 |
| A gateway and 33 validators killed | 40 | 483 | 647 | 664 | 1,507 | 1,688 |

Each run of 110 s included a checkpoint. Every payment was confirmed, no promise was broken, and no backlog grew by more than a thousandth of the load. The slowest payment of all took 2.8 s.

Three more cases were run only on older code, `bdb5f46`, once each. Their references were timestamps, which compress, so gateways sent about 8% fewer bytes than they would now.

| Faults | Load | Confirmed | In the worst 10 s | Settled | Abandoned | Reads |
|---|---|---|---|---|---|---|
| 33 slow | 150,000/s for 30 s | 549 | 614 | 721 | 1,770 | 1,688 |
| 33 dark, at twice the load | 300,000/s for 20 s | 664 | 680 | 868 | 1,868 | 1,835 |
| 25 dark, and no quorum for 8 s | 150,000/s for 50 s | 9,962 | 11,403 | 10,486 | 11,272 | 13,369 |

[The last check](../runs/promises-as-they-stood.md#the-checks) had such a partition on `2efc42b`, among many other faults and with impatient wallets. Its slowest payment took 20.0 s.

Beyond the target, we set ourselves these aims:

| Faults | Aim | Measured |
|---|---|---|
| 33 dark | Confirmed within 500 ms | Met, with no margin: one run gave 499.8 |
| 33 dark | Settled within 1 s, and abandoned transfers within 3 s | Met |
| 33 dark | Reads within 1.5 s | **Missed:** 1.6 to 1.7 s |
| No quorum for 8 s | No payment waits over 16 s | 15.9 s, on `bdb5f46` |
| No quorum for 8 s | p99 is under a second again within 20 s | 11 s, on `bdb5f46` |

![33 attacking: the worst of three runs](../images/2efc42b-worst.svg)

![33 dark: the worst of three runs](../images/2efc42b-dark.svg)

![A gateway and 33 validators killed](../images/2efc42b-kills.svg)

![A partition, on older code](../images/2efc42b-partition.svg)

### The floor, and the cost

The *floor* is what the machines can do with no protocol at all: [the same bytes](../../crates/lab/README.md#the-floor), sent to the same machines, synced and acknowledged. It was measured just before the first run, with 33 absent, and its p99 was 315 ms.

| Over three runs | 33 dark | 33 attacking |
|---|---|---|
| p99, against the floor's | 1.5 to 1.6 times | 2.0 to 2.6 times |
| A validator's processor time for each transfer | 9.2 to 10.4 µs, or about 1.5 cores | 10.6 to 11.4 µs |
| A validator's memory, at most | 4,128 MiB | 4,307 MiB |
| All twelve gateways' processor time for each transfer | 40 to 42 µs, or about 6 cores | 50 to 58 µs |
| Time lost to other tenants, on the median machine | Under 0.1% | Up to 0.2% |
| The same, on the worst machine | 20 to 41% | 27 to 44% |

### Where the time goes

With 33 dark, the average payment takes 271 ms. Of that, 184 ms is the round trip to the farthest validator, and 52 ms is the wait for the next batch. The slowest 1% wait 199 ms in the gateway.
We take those to be payments that must wait for an earlier batch: a busy sender's, or money that is spent as it arrives.

Attackers hardly add to the time within validators. They delay messages on the network: in the worst run, the slowest 1% lost 201 ms on the way to validators, and 335 ms on the way back.

![Each stage's share](../images/2efc42b-stages.svg)

## What is missed

**Attacking validators and hostile senders together** missed the target by far at third size. Each row is one run at 50,000 transfers a second.

| Faults | Seconds | Commit | p50, ms | p99, ms |
|---|---|---|---|---|
| 33 attacking | 30 | `5cb9da2` | 438 | **2,884** |
| The same, with 2,000 [hostile senders](../../crates/lab/README.md#floods-and-surges) a second | 40 | `5cb9da2` | 4,784 | **18,350** |
| The same again | 40 | `2efc42b` | 10,093 | **31,195** |

**The last two runs broke P5.** In the last, every payment was confirmed in the end, but about 70,000 of two million took over 30 s, and the slowest took 42 s. There were [two causes](../incidents/thirty-three-attackers.md#the-run-again):

- The attack filled the validators' machines, so they settled only 29,000 transfers a second. The backlog grew for as long as the attack lasted. That has since been [mended](../bugs/L3-attackers-take-the-processor.md) among 16 validators on one machine.
- Once gateways' queues were full, new payments overtook old ones. That has since been mended, but the run has not been repeated, and on one machine the mend alone did not keep P5.

Third size is the harder test of attacking validators, since its machines are smaller and their floods are not. The first row's attack gave 623 to 827 ms at full size, on later code. But the hostile senders would be three times as many there, so do not assume that full size passes.

**Reads** take 1.6 to 1.7 s at the p99 with 33 dark. A read of a busy merchant nearly always finds a crashed sender's transfer, and must wait until that has been finished.
