# What senders leave behind

> 2027-01-01, `64ef0d0`. **Holds.** The validator "on duty" is now called a collector.

## The problem
Finishing took 1,024 transfers a turn, in order of time. A frozen account was retried with all its locks, so a hundred accounts with 1,024 locks each filled the
turns for ever, and an honest abandoned payment took 25 s. Reads waited in the same line. Each proof of equivocation was an entry in every feed, fetched by itself.

## What changed
All figures are simulated time, from `crates/sim/tests/traps/leftovers.rs`, with four validators and links of a millisecond.

| Case | Before | Change | The test's limit now |
|---|---|---|---|
| 100 frozen accounts with long runs | 25 s to finish | They have their own line, which goes last, and only the contested transfer is retried | 1.5 s |
| A read, when one payer has crashed | 1,088 ms | Its locks are overdue after the settling time, without the floor of 700 ms | 700 ms |
| A read behind 24,000 abandoned transfers | 5,835 ms | What a read waits for has its own line, which goes first | 1 s |
| A read beside 2,000 equivocators a second | 4,546 ms | Both of those, and proofs in bulk | 1 s |
| Senders who sit on certificates for 3 s | Patience rose for everyone | A late certificate counts for little while others come promptly | 1.5 s to finish |
| Half of the committee frozen for 8 s | 55 batches waited at each | One unanswered batch for each validator on duty | 6 batches |

Three thousand crashes a second, with three of ten validators dark, were each finished within 2 s both before and after.

## With real processes
Ten validators at 15,000 transfers a second, with 100 reads a second, for 15 s. One run each, on 12 cores of a busy machine, before the gateway's flow control was replaced. Times are in ms.

| | Honest p99 | A crashed sender's transfer, p99 | Reads, median and p99 |
|---|---|---|---|
| A fifth of all senders crash | 67 | 1,262 | 533 and 844 |
| `--abuse direct`: 6,000 senders a second | 227 | 2,196 | 868 and 1,524 |
| `--faulty 3:worst`, as it was then | 160 | 1,442 | 242 and 983 |

We had first allowed 64 frozen accounts a turn, whatever the committee. Under `--abuse direct` many contests can still be won, and they then trickled in for minutes.
The limit is now on the refusals that a turn draws, which gives ten validators 640.

## Why not finish what a read waits for at once?
Nearly every lock that a read finds is still with its gateway. A busy merchant is read all the time, so each payment to it would be batched twice. So
the read first waits for twice the usual time from vote to certificate, and at least 250 ms.

## Proofs
| Option | Verdict |
|---|---|
| Many proofs to a feed entry | An entry is fetched once because everyone gives it the same id. Up to `n` validators find a contest at the same moment, and each would bundle it differently, so each follower would fetch it up to `n` times |
| Proofs in no feed | Chosen. Only a lock's holder needs the proof, and a holder without one keeps handing its lock over. The validator on duty sends what it finds to everyone, and what it knew already to the holder |

## Byzantine holders
A Byzantine validator can hand over any transfer that it overhears, to any peer. That peer batched it for everyone, and kept the holder's batch in memory too.

| Option | Verdict |
|---|---|
| Take hand-overs only when on duty | Holders pass over peers that they think dark, and clocks differ by up to eight turns, so in a small committee nearly everyone can be said to be on duty |
| Hold every transfer for the settling time before issuing it | That delays each lock that only others hold, by a round trip or two |
| When issuing, skip any account that was in a real batch within the settling time | Chosen. The old check was made on arrival, so a liar that beat the gateway passed it, and a liar could waive it by claiming a turn for all |

In the test, 22 needless batches became none. The liars then took to asking for real votes on what they overheard, which kept every stuck transfer in a recent batch. Only one
turn in eleven had waived that check, so crashed senders' transfers took 3.5 s at p99, and reads 3.0 s. Now a lock that is overdue at the validator on duty is always tried, and those special turns are gone.
The same run then gave 1.8 s and 1.7 s. The price is that a stuck transfer may be batched again while its first batch is still in flight.

## What we got wrong
We first capped the *average* time to a certificate by the time since the last prompt one. Once honest traffic paused, the cap rose twice as fast as any lock aged.
Each sample is now capped as it is taken.

## What is left
On a network with no honest traffic at all, senders who sit on certificates look just like a backlog, and can raise patience to 5 s.
