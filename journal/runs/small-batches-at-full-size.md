# Small, compact batches at full size

> 2027-01-08, `55e50b09`. **A record.**

## The question

Gateways now send a batch every 25 ms, name accounts from a directory, and have one flow controller. Validators push their feeds, and limit news by the gate.
Each of these has costs that grow with the number of validators or gateways, and 32 cores carry 100 validators at only 500 transfers a second.
So do the new defaults still meet the brief at 150,000 a second, with 33 dark and with 33 attacking, and what holds the tail and the rate now? The smallest cluster that shows it is the full-size one.

## The answer

**The last build met the brief in two runs of three, and broke P5 in the other.** Other tenants took up to 58% of a machine, and that changed from minute to minute.
Every quorum needs the slowest honest validator. So single runs cannot rank builds, and no change's gain is known by itself.

## Every run

Runs 1 to 3 shared one cluster, and the rest another, for 24 minutes. Each was `scripts/many-machines` with `--set-up everyday` or `attacked`, and lasted 40 s.
Run 1 lasted 60 s, and it alone held a checkpoint. Times are in ms, and are p99 unless marked.

| Run | Build | The 33 | Confirmed: p50, p99, p99.99 | Spendable | Read | Abandoned | SDK | A validator's µs, and its rules' | Stolen: median, most |
|---|---|---|---|---|---|---|---|---|---|
| 1 | `6608eaa0` | Dark | 332, 705, 1,196 | 877 | 1,982 | 1,278 | 950 | 13.6, 2.2 | 7%, 30% |
| 2 | `f2658f26` | Dark | 459, 1,000, 1,622 | 1,180 | 2,622 | 1,737 | 1,196 | 10.9, 1.8 | 9%, 51% |
| 3 | `45cee396` | Attack | About 1,300; 4,500 to 8,300, by gateway | | | | | | 58% at most, over 10 s |
| 4 | `f2658f26` | Attack | 623, 6,095, 9,044 | 6,292 | 5,571 | 3,015 | 6,619 | 13.0, 3.2 | 5%, 58% |
| 5 | `803ae926` | Attack | 549, 1,770, 3,113 | 2,015 | 12,976 | 5,308 | 1,753 | 14.9, 3.3 | 4%, 56% |
| 6 | `803ae926` | Dark | 598, 1,606, 2,785 | 1,819 | 3,834 | 2,556 | 1,589 | 13.5, 2.4 | 6%, 52% |
| 7 | `803ae926`, LTO | Attack | 606, 2,032, 3,342 | 2,228 | 10,617 | 5,112 | 2,032 | 14.8, 3.2 | 5%, 43% |
| 8 | `f2658f26` | Dark | 336, 729, 1,098 | 893 | 1,884 | 1,524 | 950 | 11.7, 1.8 | 6%, 48% |
| 9 | `55e50b09`, LTO | Dark | **11,272, 27,263, 32,506** | 27,525 | 8,520 | 13,632 | 26,477 | 15.8, 3.3 | 6%, 58% |
| 10 | `55e50b09`, LTO | Attack | 430, **967**, 1,737 | 1,147 | 3,441 | 2,523 | 868 | 14.7, 3.2 | 6%, 51% |
| 11 | `55e50b09`, LTO | Dark | 320, **737**, 1,196 | 934 | 1,704 | 1,245 | 680 | 14.1, 2.2 | 4%, 40% |

- **Run 9 broke P5:** 7,487 payments took over 30 s, and the slowest 42 s. It settled 93,000 a second. Run 11 followed because of it, and does not excuse it.
- **Run 3's summaries were lost, so its promises went unchecked.** The others confirmed every payment, and broke no other promise.
- Builds lack LTO unless marked. `803ae926` and `55e50b09` were built just before a rebase, so they lack `d2d0c66c`. Runs 1 to 4 and 8 had an older lab, and so older liars and SDK wallets.
- The floor's p99 was 397 before run 2, and 430 before run 6. The others have none.
- We ran neither hostile senders nor a higher rate, so what holds the rate is still not known.

## What holds the tail

**One machine at a time.** In run 5, 84% of the slowest tenth waited for one validator, whose machine had lost 56% of its time. Seventeen machines hold two honest validators each, and the dark runs follow the worst of those:

| Run | 8 | 11 | 6 | 9 |
|---|---|---|---|---|
| Stolen from it, in the second ten seconds | 25% | 27% | 35% | 57% |
| p99 | 729 | 737 | 1,606 | 27,263 |

In run 9 that machine was 6% idle. The one of its validators that we looked at used vouches for only 888 of 10,271 batches, so they did not save it.
We do not know whether `f2658f26` would have kept up there. **The new code has less slack:** with 33 dark, a transfer costs a validator a fifth more, and we did not find where. Its links carry 100 to 109 bytes a transfer, against 166 to 171.

## A wrong guess, and what changed

After run 3 we blamed the new controller. But the old code had as long a tail in run 4, though half the median. Reading and a profile found three things that liars could do, which `803ae926` mends:

| Liars could | Now | What the runs show |
|---|---|---|
| Have a slow batch sent again, plain, every half second | A copy waits until the batch has taken twice the usual time, or the link is new | A gateway sent 143 to 163 MB/s in run 5. One sent 260 in run 3 |
| Hide an honest validator's queue, by refusing at once | Only useful votes time the queue, if a quorum cast them | Nothing by itself. A test shows it |
| Have the rules read every locked transfer, with each fence | The pass looks at the batch's time first | The busiest rules' thread fell from 96% to 64%. What we take for that pass is still a fifth of it |

`55e50b09` removes [split verifying and vouching by plan](../decisions/a-million-on-eight-cores.md). Run 10 was twice as quick as run 7, but verifying took 54 ms in both, so that may be the machines.
Nor is it ruled out that the plan would have helped in run 9.

Two costs remain. By reading, a liar that refuses compact batches is still sent every repeat whole. And in run 5 an honest validator sent about 22 MB/s, against 10 in run 4, for a reason that we did not find.

## The partition scenario

We played `scenarios/partition.toml` in turn with each build, on 16 cores of a machine whose load average was 80 to 200. Each run drew its own seed.

| | Limit | `f2658f26` | `803ae926` |
|---|---|---|---|
| Batched for each confirmed | At most 1.25 | 1.19, 1.19, 1.18 | 1.19, 1.21, 1.16 |
| Drained, of capacity | At least 0.9 | 0.92, **0.74, 0.86** | **0.84,** 0.91, **0.75** |
| Drained, thousands a second | | 61, 63, 64 | 56, 60, 56 |
| The slowest payment, s | At most 16 | 15.1, 15.2, 10.9 | **19.0, 17.0,** 14.3 |

Repeats are within their limit again. **But the new code is worse:** it drained 9% more slowly, and failed all three runs, where the old failed two. We did not find why. `split` was not run, since it needs the whole machine.
