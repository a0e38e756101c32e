# Laggards that stayed behind

> 2027-01-01, `1b84c79`. **Holds.**

## The problem
With [overload](overload.md) mended, [the check at full size](../runs/checks-of-the-promises.md#the-seventh-run-full-size-again-and-it-failed-later) ran well for 325 seconds, and
then failed. Validators that had been paused, starved or cut off had never caught up. Each lost about half a second every second. Nobody noticed until there were
enough of them that a quorum needed one.

## Why
A validator that misses ten seconds cannot settle anything more from a hot sender. Those transfers are parked, and each pins its whole batch, so 128 MiB is five
seconds of traffic. With that full, it drops certificates. But it went on voting, up to a million locks, and none of those could settle. All grew overdue, and every
read of a hot merchant walked through them. Its chores took 50 to 65% of the rules' thread, and catching up got 15%.

The same validator had gained 100,000 a second just before it began to vote. "Live votes come first" was our rule, and here it was wrong.

## Making it happen on one machine
Four validators, twelve gateways, 40 million wallets, 150,000 a second and 300 reads. One validator's rules' thread shared a core with a busy loop, at niceness 4,
which is about as little room as a slow machine has. We froze it for 15 s. This is how many seconds it was behind, every four seconds from then on:

| Stops voting at | | Chores |
|---|---|---|
| 1,048,576 locks | 15, 14, 10, 9, 13, 16, 20, 23, 27, 30, 34 | over half |
| 32,768 locks | 15, 12, 7, 3, 4, 5, 3, 2, 2, 1, 1 | under a fifth |
| The same, while a test suite left the thread a fifth less | 15, 14, 13, 13, 12, 12, 13, 15, 16, 16, 16 | under a fifth |

One run each. At niceness 2 both caught up, which is why our earlier runs on one machine had never shown it. In the last row the thread could barely carry the load at all.

## What changed
- With no room to park, a validator stops voting at 32,768 locked accounts. It says that it is busy, which is never final.
- A validator that would turn a batch down says so without checking it. A recovering one had spent two to three cores on signatures that it then ignored.
- One that was short of disk began another fetch in the moment between moving its base and seeing the room that this made. It now waits for that.

## At full size
[The same check](../runs/checks-of-the-promises.md#the-eighth-run-full-size-and-it-failed-after-the-split) then ran for 500 s with a p99 of 582 ms, through the faults that had ended it before. Validators that
were 15 s behind were current within about 30 s. Two that had been away for four minutes gained about a second every second, and one came within 10 s. But they never signed
a cut, and in the end their disks were spent.

**It failed after the committee was split for 8 s.** The network went on at about 108,000 a second, with 150,000 offered. We had no machines left to learn why. This is what one validator's counters say:

| Seconds | Gateways' messages, % of the rules' thread | Peers' messages | Its own work | Received from gateways, MB/s |
|---|---|---|---|---|
| 482 to 502, keeping up | 44 to 46 | 11 to 14 | 18 to 19 | 29 to 30 |
| 532 to 592 | 34 to 39 | 10 to 17 | 30 to 40 | 29 to 34 |

So it was near nine tenths busy, and took as many bytes as before for fewer payments. Its own work is twice the sixth that ticks should get. The rest may be the copies for
states that were computed again and again and never agreed on, which nothing rations. It held over 100,000 locks, which reads wait for. Start there: charge a state's slices as
ticks are, and find why no cut succeeds in a backlog. [The test with 40 validators](overload.md#making-it-happen-on-one-machine) has a state a tenth the size.
[We went on from here](after-an-outage.md). The copies were not the cause: long ticks were.

## What we did not do
- **Park only the transfer, and not its batch.** That would remove the cause, but cuts and the log both name whole entries.
- **Give parked batches more memory.** A validator is already near its 6 GiB.
- A laggard answers its peers late, so they write to it by letter, and it signs each answer. We think that this was a third of one laggard's thread. We did not confirm it.
- An install takes 30 to 45 s, and a validator signs no cut meanwhile. With a checkpoint every 30 s, it can need another at once.
