# Reads and finishing under attack

> 2027-01-08, `420dbe2b`. **Holds.**

## The problem
At full size, beside 33 attackers and 6,000 hostile senders a second, reads took 8.5 s at p99, and abandoned transfers 16 s.
Those senders leave 4,000 transfers a second to finish and 2,000 to find contested, and honest ones 1,500 more. The cap was 5,120, less a part for the queue: 3,700 at a queue of 80 ms.
All waited in one line, so by arithmetic the backlog grew for as long as the run lasted. [J3](../bugs/J3-abandoning-delays-reads.md) and [J9](../bugs/J9-a-slow-read-released-with-quick-ones.md) were open beside that.

## Finishing
- **Turns.** Recent locks are kept by who brought them. Overdue ones take turns by that caller, and within a caller's by recipient. A batch is sorted by sender, so a holder sends its first 16 apart, and then 128. Otherwise a full collector would take the lowest addresses.
- **The cap is a peer's credit.** Peers let a collector ask for 2,048 transfers at once. Periods of 100 ms make that 20,000 a second. The cap now halves at a queue of 350 ms, and falls by its square beyond.
- **A rota, in place of draws.** A draw can give one validator several turns in a row, and peers then hold its requests until it has repaid them. Each now has one turn in a lap. A dark one's turn is left empty, which saves a third of the copies.
- **A third collector,** if neither of the two has certified what it was last handed. Our worst liars never collect, so they now cost a second try only once each. A liar that does one turn in two can still spoil its own, as it always could.
- **A window, in place of one batch at a time.** It grows by what a quorum had time to spare for, so it needs no timer to grow back. At first one long run could fill it, in a batch that full validators refused for ever. A run is now cut at 1,024.
- **Addresses with overdue locks share one allowance.** One limit for all strangers had failed, since it refused honest ones. This refuses only those that have left something.

Not built: to have only a few of a lock's holders hand it over first. A collector gets up to 67 copies, which at the cap is 23 MB in one turn. But a lone holder would wait a try longer.

## Each query by itself
The gateway used to guess, from validators' hints, which queries could go again without the slow ones. Liars could always spoil the guess.
Now a validator signs a barrier for the queries that are ready, and answers each query that a quorum's barriers cover. Each witness of a proof already had a root of its own, so readers verify it unchanged.
The gateway's hints, culprits, sorted reads and lots are gone. [The model](../../crates/model/src/parts.rs) has a counterexample for each of three weaker counts.

An account's reads also share one list of locks, in which each lock has the pass that first found it. That replaced a list for each pass, and the second scheme that shared those beyond 20 MB.

**The cost.** A gateway of `8cf3c353` gets no hints from new validators, and a new gateway no parts from old ones. So during an upgrade a slow query holds up its whole read.

## Speed
- **Pushed feeds.** A validator that signs a barrier sends its followers their next page. We expected 250 to 400 ms, and got 35. Under steady reads the polls were already frequent, and the barriers still went through the gateway.
- **Barriers from peer to peer,** in those pushes. A read then takes three trips, and not four. The longest triangle is 235 ms, where two round trips are 440. Only listed gateways get this, since each barrier crosses every link.
- **A stranger's lock is overdue after 350 ms,** while other certificates come promptly. Without that condition, a backlog at an unlisted gateway was taken for abandoned. This also showed that an account's backoff outlived the tries that had succeeded, and grew to 8 s.
- **A stranger's payment just after a read is hurried too.** One holder got it just before the read, and the collector just after. The collector took it to be under way, which cost a second try.

Two things gained nothing in the simulator, where a read's p99 was then 944 ms: to hand over what reads wait for at every tick (978), and to gather for 10 ms in place of 40 (959).
We did not build finishing by the reading gateway. Its hint, batch and certificate take the same two round trips as a collector's, and it would wait up to 80 ms for a batch where a holder waits up to 100.

## What each change gained
Times are in ms. The simulator's are from `cargo run --release -p lantern-sim --example waits`: 31 validators, ten dark, and work that takes no time.
The others are one run each, on eight cores of a busy machine, with switches that were not kept:

    lantern-lab bench --wan --validators 16 --faulty 5:dark --wallets 200000 --rate 6000 --seconds 12 --reads 100 --crash-rate 0.01

| | Simulated read, p50 / p99 | Abandoned, p99 | Real read, p50 / p99 | Abandoned, p99 |
|---|---|---|---|---|
| Before | 527 / 1,292 | 1,201 | 762 / 1,081 | 1,458 |
| Fair finishing, and parts (`7e6ff937`) | 526 / 1,330 | 1,161 | 762 / 1,081 | 1,409 |
| That, with pushed feeds | 494 / 1,293 | 1,161 | 737 / 1,049 | 1,409 |
| That, with pushed feeds and barriers | 306 / 1,117 | 1,161 | 524 / 844 | 1,426 |
| Those, and the shorter timeout | 305 / 944 | 831 | | |
| `7e6ff937`, with only the two changes for strangers | | | 737 / 991 | 1,049 |
| All | 302 / 792 | 811 | 524 / 811 | 1,131 |

## Before and after
The simulator's p99, in ms. Its liars leave out their floods, and it charges no peer for work.

| `waits` with | Read, before | After | Abandoned, before | After |
|---|---|---|---|---|
| `validators=100 seconds=5` | 1,288 | 841 | 1,201 | 831 |
| The same, and `attacking=1 equivocators=2 payments=100` | 2,298 | 1,367 | 1,721 | 981 |
| `validators=16 seconds=5 attacking=1 crashes=10000 hostile=6000` | Failed | 1,352 | 10,561 | 1,191 |
| `validators=7 seconds=3 pile=25000` | Failed | 1,160 | 13,211 | 891 |

Real processes, with the command above. Each number is one run's p99, and a star means that the emulator fell behind. "Before" is `f2658f26`. Those after a semicolon are of `420dbe2b`, and the rest of a draft of it.

| Five of 16 are | | Before | After |
|---|---|---|---|
| Dark | Read | 1,081, 1,114, 1,262, 1,114 | 811, 787, 893; 1,409*, 795 |
| | Abandoned | 1,458, 1,442, 1,557, 1,442 | 1,131, 1,081, 1,081; 1,327*, 1,049 |
| | Confirmed | 356, 361, 430, 356 | 385, 373, 402; 803*, 402 |
| Attacking | Read | 1,917, 1,688, 1,884 | 3,899*, 893, 918, 1,081; 1,180*, 1,163, 1,393 |
| | Abandoned | 2,425, 2,130, 2,081 | 4,784*, 1,196, 1,393, 1,376; 1,507*, 1,426, 1,638 |
| | Confirmed | 533, 377, 1,294 | 1,884*, 361, 442, 455; 647*, 672, 1,180 |
| Attacking, with `--abuse direct` | Read | 2,687 | 1,442, 3,539*; 2,163*, 1,753* |
| | Abandoned | 11,272 | 4,325, 10,486*; 10,748*, 11,141* |

Some of the runs with attackers had 16 cores. The lab times an abandoned transfer by polling, which adds up to 100 ms and a trip.

- **The last row mostly measures a shared address.** On one machine the honest senders that crash have the attackers' address, which is told `Busy` for its open locks. With no wide area and five dark, their p99 was 10,224 beside `direct`, and 1,000 beside `direct-apart` (1,524 before). Reads in that pair were worse: 1,180 against 787.
- **Payments may have become about 25 ms slower at p99,** and a validator up to a tenth dearer at this low rate. The runs are too few and too noisy to be sure.
- **Finishing four times as much takes cores.** Beside `--abuse scattered`, abandoned transfers took 877 in place of 2,622, but payments 120 in place of 64.
- **What holds the rest.** With `f` dark, the slowest reads wait for a crashed sender's payment: a trip to its holder, up to a period, two round trips to finish it, and two trips back. Under attack they wait a second for the first try of a newly frozen payer.
- There are four fewer constants. The two crates of rules grew by 430 lines, where we had hoped to shrink them.

## Why reads had doubled
At full size, reads beside attackers took 2.0 to 2.3 s on `2efc42b`, and 4.6 s on `8cf3c353`. **We found only a part of the cause.**

- Among 100 with attackers, the rules alone took 2,298 in the simulator. Liars' barriers complete the first quorum, so the read needs the last honest one to be passed on.
  Since `de20c560`, a read that is over 1.5 s old does that only after a quarter of its age. Without that rule it took 1,968. The rule's cost grows with any other delay.
- The second that a read waits for a newly frozen payer was not it: 2,313 without.
- Nor, among 16, was the smaller share that peers get in a backlog: 1,491, 1,638 and 1,671 with it, and 1,720, 1,753* and 1,851 without. Among 100 each peer's share is a sixth of that, so it may matter there.
- The two commits themselves do not differ that way among 22 real validators with seven attacking: 1,557, 1,704 and 1,819 on `2efc42b`, and 1,524, 1,491 and 1,573 on `8cf3c353`.

The rest may be the noisier machines of the later run. A listed gateway's read now waits for neither the gateway's forwarding nor a peer's poll.
