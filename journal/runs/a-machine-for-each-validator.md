# A machine for each validator

> 2027-01-08, `91427587`. **A record.**

## The question

Since [the last runs](the-peak.md), the rules' thread has become cheaper and checkpoints are built on several threads. Since [the everyday ones](small-batches-at-full-size.md), gateways plan vouches too.
Does this build meet the target through a checkpoint, with 33 dark, with 33 attacking, and with hostile senders too? What is its highest rate with a p99 within a second? And what holds the tail, the reads and the rate?
Every quorum waits for the slowest of 67 machines, and 32 cores carry 100 validators at only 500 transfers a second. The smallest cluster that shows the peak has 67 machines for validators, and 24 for gateways and the load.

## The answer

**It met the target in five runs of five, and held 400,000 a second with 33 dark.** With 33 attacking, 300,000 did not hold. Reads are the worst miss.
The everyday tail is now distance, links and retries. At the peak it is the slowest validator's wait for a core.

## Every run

One cluster served all nine, for 25 minutes, in this order, with the seeds 5901 to 5909. [The manual](../../docs/performance.md#how-it-is-measured) has the set-up: Zen 5 throughout, with idle cores polling.
Every honest payment was confirmed, and the checker compared 67 ledgers and found no violation. Times are in ms, and p99 unless marked.

| Run | The 33, the rate and the length | Confirmed: p50; p99; p99.99; slowest | Over the floor | Spendable | Read | Abandoned | SDK | A validator's µs, and its rules' | Stolen: median, most | A checkpoint, at second |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | Dark, 150,000, 90 s | 266; 402; 754; 1,093 | 1.5 | 606 | 1,098 | 1,065 | 418 | 13.3, 1.8 | 4%, 26% | 75 |
| 2 | Dark, 500,000, 60 s | 565; 1,540; 3,539; 5,630 | 5.7 | 3,506 | 4,719 | 4,391 | 1,475 | 8.3, 1.1 | 5%, 12% | 52 |
| 3 | Dark, 420,000, 60 s | 418; 1,491; 2,589; 3,729 | 5.5 | 1,917 | 4,325 | 3,310 | 1,442 | 9.4, 1.2 | 5%, 12% | 55 |
| 4 | Attack, 150,000, 90 s | 291; 447; 950; 1,518 | 1.7 | 647 | 1,524 | 1,262 | 451 | 15.2, 2.2 | 7%, 13% | Built by 80 |
| 5 | Dark, 400,000, 60 s | 381; 901; 1,901; 2,962 | 3.3 | 1,245 | 3,441 | 3,277 | 901 | 9.8, 1.3 | 5%, 13% | 48 |
| 6 | Attack and hostile senders, 150,000, 84 s | 365; 664; 1,376; 3,482 | 2.5 | 1,851 | 19,923 | 9,962 | 655 | 16.9, 3.0 | 8%, 14% | Built by 84 |
| 7 | Attack, 300,000, 60 s | 598; 1,655; 3,474; 5,362 | 6.1 | 3,801 | 24,904 | 10,355 | 1,557 | 10.3, 1.6 | 7%, 14% | 62 |
| 8 | Dark, 150,000, 90 s | 262; 369; 721; 881 | 1.4 | 582 | 1,008 | 1,032 | 397 | 13.8, 1.9 | 4%, 11% | 51 |
| 9 | Attack, 150,000, 120 s | 299; 504; 1,008; 3,643 | 1.9 | 696 | 1,638 | 1,311 | 504 | 15.4, 2.2 | 7%, 13% | 57 |

- The floor's p99 was 270. It was taken once, before run 1, at 150,000 a second, so it is no true floor for the higher rates.
- **These do not show what the code gained** over [the runs on fifty machines](figures-on-fifty-machines.md). Those put two validators on a machine, did not poll, and had floors of 315 to 430. `8cf3c353` was 1.5 times its floor with 33 dark, as run 1 is.
- **Nor did the cheaper rules show.** At 500,000, [the last build](the-peak.md#every-run) had a p99 of 1,114 and 1.2 µs in its rules, on other machines.
- Run 3's tail began with 8 s of slow syncs, of 340 ms at first. We guessed that the last run's stores were still being deleted, and from run 5 on ran `sync` before the load. So 420,000 may hold, but was not tried again.
- Our copy of `scripts/many-machines` placed attackers as it does dark validators. On 67 machines its own order would put 67 validators in the two nearest regions.
- The last column is from the logs, which end about 4 s after the load. The key `checkpoints` says 1 for run 4, 2 for run 5 and 0 for run 6. In runs 4 and 9, one cut was built by only 47 and 45 honest validators, and its turn was lost.
- `perf` sampled four to seven machines for 6 s in runs 1 to 6.

## What holds the tail

These are mean ms of the slowest 1%, with the last voter's stages.

| Stage | Run 8, dark | Run 1, dark | Run 4, attack | Run 6, hostile | Run 5, 400,000 |
|---|---|---|---|---|---|
| The gateway's queue | 95 | 93 | 131 | 226 | 305 |
| Of that, for a retry | 62 | 64 | 97 | 145 | 77 |
| The round trip | 208 | 193 | 199 | 171 | 145 |
| The ways out and back | 63 | 46 | 75 | 40 | 26 |
| Waiting to verify | 1 | 22 | 19 | 180 | 363 |
| Verifying | 7 | 16 | 22 | 28 | 12 |
| Waiting for the rules | 4 | 41 | 33 | 107 | 175 |
| The log's sync | 5 | 18 | 5 | 7 | 10 |
| Outside the gateway's trace | 33 | 28 | 40 | 46 | 88 |

**In run 8 validators took only 17 ms of that tail.** Look next at the gateways' machines: retries [proved too few to set p99](../decisions/the-tail-by-cause.md). In run 1 their `links` threads ran for 34% of a core and waited 44% for one, beside the load and the tunnel.
Run 1 was slower because one machine lost 26% of its time: 58% of the slowest tenth waited for it.

## What holds the rate

These are percent of a core, running + waiting for one.

| Threads | Run 1, the median validator | Run 5, the median | Run 5, validator 85 |
|---|---|---|---|
| Verifying | 132 + 7 | 278 + 117 | 301 + 275 |
| The rules | 27 + 1 | 53 + 14 | 67 + 23 |
| Payment feeds | 5 + 0 | 23 + 12 | 33 + 39 |
| Sockets | 18 + 3 | 23 + 41 | 30 + 78 |
| The machine was idle for | 62% | 36% | 20% |

- **Validator 85 was the last voter** for 72%, 33%, 44% and 85% of the slowest tenth in runs 2, 3, 5 and 7. Only 6% was stolen from it in run 5. In runs 6 and 7 it shared its machine with an attacker.
- **Its threads wait for cores while a fifth of the machine is idle.** We did not find whether that is bursts or the scheduler.
- **It used vouches for about 160 batches a second,** of the 880 that it voted on, small ones included. Validator 29 used about 20. [The plan](../decisions/vouching-by-plan.md) lets the slowest wait for every one. [Z801](../bugs/Z801-a-wait-for-no-vouch.md) is worth ruling out first.
- Its rules spent 0.44 s a second on gateways' messages, 0.19 on their own work, 0.15 on peers and 0.05 on strangers. Peers sent it 15 to 19 MB/s.

| Thread | Its busiest functions in run 5, in percent of it, over four validators | In run 1 |
|---|---|---|
| Verifying | `add_mixed_regs` 16, `call_lanes` 13, `pow2k_field` 11, `memmove` 4, `fill` 4, `hash_x16_equal` 4 | `call_lanes`, which we take for small equations, is 20 |
| The rules | `prefetch_accounts` 12, `Locks::of` 5, zeroing pages 4, a closure's `call_mut` 4, and 3 each for `try_fold`, `malloc`, `Locks::release`, `memmove` and `Locks::lock` | `call_mut` is 10. We took no call stacks |
| Payment feeds | A closure's `call_mut` 63, probably the test of each transfer's recipient for each gateway; `Arc::unwrap_or_clone` 8 | 55 and 15 |
| Checkpoints | Zeroing pages 18, SHA-256 14, `Builder::build` 12, `EncodedAccounts::push` 10 | |

## What holds the reads

Reads have no trace by stage, so this is inferred. A read of a busy merchant waits for crashed senders' transfers to it, and its median follows theirs:

| Run | 8 | 1 | 4 | 5 | 2 | 6 | 7 |
|---|---|---|---|---|---|---|---|
| Abandoned, p50 | 803 | 819 | 909 | 1,131 | 2,130 | 2,163 | 3,113 |
| Read, p50 | 762 | 803 | 1,098 | 1,589 | 2,228 | 2,753 | 4,653 |

So finishing sooner should shorten them. That does not explain all of runs 6 and 7, whose reads had twice the p99 of abandoned transfers ([Z702](../bugs/Z702-slow-reads-under-attack.md)).
