# Reads at full size

**This is not mended, and the cause below is inferred from counters and the code. We have not profiled it.**

## The problem
Every run that we had made at full size only paid. [The independent check](../docs/promises.md#the-sixth-run-full-size-and-it-failed) also made 300 quorum reads a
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

Chores are [the one class of work that is free](fair-queues.md), and go ahead of everything. So the longer the backlog, the less time is left for the votes and
certificates that would shorten it. The check's payment feeds also took a fifth of a core in lookups, and later a whole one, on other threads.

## Our wrong guess
We measured reads and scale apart, and took each result to hold for both.

## What to try
1. Charge reads for their work on the tick, so that they get a share of the thread and not all of it.
2. Space the passes by their own length, so that more reads share one. A later pass is as safe: it sees every lock that was open when the read arrived, unless that has settled.
3. Reproduce it on one machine first. `solo` has the full number of young locks, and needs only to send reads.
