# Reads at full size

> 2027-01-01, `5fb438b`. **Partly holds.** The cause was inferred from counters, and [a profile](overload.md) later found five more. Passes over the
> locks are still spaced by their length, now a millisecond for each 1,000.

## The problem
Every run that we had made at full size only paid. [The independent check](../runs/checks-of-the-promises.md#the-sixth-run-full-size-and-it-failed) also made 300 quorum reads a
second. After 52 s the network fell to about 22,000 payments a second, and stayed there.

This is the median validator's rules' thread, in percent of its time:

| Seconds | Gateways' messages | Peers' messages | Its own chores |
|---|---|---|---|
| 10 to 50, keeping up | 31 to 33 | 6 to 7 | 19 to 21 |
| 50 to 60, building a checkpoint | 34 | 9 | 29 |
| 60 to 70 | 27 | 11 | 51 |
| 70 to 130 | 12 to 17 | 9 to 12 | 56 to 64 |
| Around 300 | 8 | 8 | 61 |

Without reads, chores took about 5% even on a slow machine. Here they took a fifth before anything had gone wrong, and then three fifths.

## The likely cause
A read must find every open lock that pays its account. Young locks have no index, since nearly all settle within a round trip, so `take_locks` passes over all of
them, on every tick in which a read has arrived. That is up to a hundred passes a second. On one machine there are a few thousand young locks, and we never saw the
cost. Over a wide area there are 30,000, and in a backlog 60,000 to 140,000. Waiting reads are also revisited on every tick, and a backlog keeps more of them waiting.

Chores are [the one class of work that is free](../decisions/fair-queues.md), and go ahead of everything. So the longer the backlog, the less time is left for the votes and
certificates that would shorten it. The check's payment feeds also took a fifth of a core in lookups, and later a whole one, on other threads.

## Our wrong guess
We measured reads and scale apart, and took each result to hold for both.

## What changed
Passes are spaced by their own length: a millisecond for each 500 young locks, so that more reads share one. A later pass is as safe, since a lock goes only when its
slot settles. A review found that replayed batches lengthen a pass, so the wait is at most 500 ms. Over a wide area it should add up to 60 ms to a read.

    lantern-lab bench --validators 4 --faulty 1:dark --gateways 4 --wallets 4000000 --rate 100000 --seconds 14 --reads 300 \
        --crash-rate 0.01 --stall-at 4

There a validator's chores took 1.5 to 2.0 s in two runs of the old code, and 1.1 to 1.2 s in one of the new. Neither collapsed, so that does not reproduce the failure.

## What is left
- Run it at full size. Or first have `solo`, which has the full number of young locks, send reads.
- Charge reads for all their work on the tick, so that they get a share of the thread and never all of it.
