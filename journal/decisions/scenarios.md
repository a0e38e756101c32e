# Scenarios as data, and what they showed of the old flow control

> 2027-01-02, `42bccca`. **Holds.** Its figures are of the flow control that [one queue](one-queue.md) replaced.

The main fault check was 235 lines of bash with a timetable language, and a relay in Python, beside the lab's own faults and proxy. A new
timetable meant a new script, its limits were judged by eye, and it ran on one machine only. The new flow control needed half a dozen timetables.

## Choices
- **A scenario's `network` and `load` are command-line options.** They are turned into words and given to the parser of `bench`. Typed tables would
  have repeated every option, and missed each new one. The steps for many machines are then the same words, printed.
- **Relays sit at the dialer's end.** Each machine breaks the links that it dials, by the same timetable, so a partition needs no talk between machines.
  With 20 validators the relays took 0.55 of a core at 2,000 transfers a second, and 0.43 at 14,000, on a busy machine: they pay for messages, and hardly
  for bytes. We did not measure them at 70,000. The key `relay_lag_ms` shows a run in which they fell behind.
- **The checker is told of no fault,** as in the scripts. Told of an outage, it would excuse the very waits that these scenarios are about.
- **Capacity is measured, not assumed.** "Drains at 90% of what the set-up can carry" needs that figure, and on one machine it was 29,000 a second with three cores and
  43,000 with four, while five carried nearly all of 80,000. The weakness is that it is measured in overload, so rules that collapse in overload flatter their own ratio. Report both figures.
- **Stakes come from reading the traffic first.** A fixed set of staked wallets is simpler, and can be cached, but says nothing true about what depth costs, and cannot serve a trace. It remains
  for `prepare` when that is not told the traffic. Four seconds of a sender's peak is a reasoned margin: a round takes about one second in a backlog. With it, one sender
  sustained 5,000 a second over a round trip of 220 ms, at a p99 of 488 ms.

## The old flow control
One run each, with impatient wallets, on 12 cores of a busy machine, with the gateway of `9191fec`. `--cores 4` replaced the files' 3, which put the rate at 70% of the capacity of 42,679. The limits were written before the runs.

| Scenario | p99 | Slowest | Batched for each confirmed | Drained, of capacity | Resends | Missed |
|---|---|---|---|---|---|---|
| `freeze` | 12.7 s | 16.5 s | 1.31 | 102% | 4.9M | The slowest, and batching |
| `partition` | 14.2 s | 19.5 s | 1.42 | 87% | 8.2M | All three. One crashed transfer took 36 s. |
| `third-killed` (its own 5 cores) | 4.3 s | 7.4 s | 1.13 | | 0.5M | The worst ten seconds' p99 was 5.2 s, against 1 s. |
| `dead-gateway` | 0.62 s | 0.92 s | 1.15 | | 1,901 | **Nothing.** We expected it to fail. |
| `starved` | 8.3 s | 11.8 s | 1.22 | 108% | 2.8M | **Nothing,** though batching came close. |

So the last two guard against getting worse, and show no gain. We did not make them harder to get a failure.

With three cores and shipped wallets, an earlier freeze was offered all that it could carry. Its backlog stayed near 280,000 until the load ended, and the slowest payment took 28.6 s.

## The load in a backlog
In a backlog of 730,000, the load's own code spent most on one heap of timers, which missed the cache at every level. It also stopped to grow one
hash table, and to move every wallet of a failed gateway at once. Timers are now filed by the millisecond, the table is in 256 parts, and wallets move 1,024 at a time.
With the new flow control and a backlog of 700,000, on 12 cores of a busy machine, the load was then late by 66 ms at p99 and 107 at most. On cores that
were oversubscribed four times it was still late by seconds, and gateways fell silent for over 400 ms, so that their wallets all moved. `load_lag_ms` shows such a run.

The load had also been seen to stall for its first two seconds with `--trace`, on a machine whose fresh memory was slow. The checker's queue of two million
places was made after the clock had been set, and is now made before. That this was the cause is an inference: we could not bring the stall back here, with the old lab or the new.
