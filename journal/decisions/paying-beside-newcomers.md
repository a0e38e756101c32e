# Paying beside newcomers

> 2027-01-10, `b4f67a38`. **Holds** on one machine. See [KN10](../bugs/KN10-new-keys-delay-payments.md) for the full size.

## The problem

While 33 dark seats of 100 got new keys, the worst ten seconds had a p99 of 21 s. Until the newcomers vote, the other 67 are a bare quorum, and in the lab half of those share a machine with one.

## What was ruled out

| Guess | Measurement |
|---|---|
| A committee that closes voids every batch, so it needs a grace | In the simulator, among 100 in four regions with 33 replaced, payments took 144 ms before, and none over 148. On real processes the switch is one second with a p99 of 500 to 1,000 ms |
| Gateways or wallets learn the roster late, or links are dialled again | The same second. Only the replaced seats' links change |
| Newcomers download 40 million wallets | With no checkpoint in the run, they read the genesis from their own disks. With 4 million wallets to download, and one voter's link held to 50 Mbit/s, the worst ten seconds were 934 ms (one run) |
| 0.4.0's questions for floors | In that simulation, the voter that we watched got none: at the start, in 10 s of calm, or while 33 joined |

## What was found

**To a gateway, a newcomer was worse than a dark seat.** Its link is up and it answers, so it counted as a vote that may yet come, for the 15 s that it takes to join.

- A run that one member of the bare quorum refused, since its money was a moment late, could not be given up. If such runs were many, they waited out the delay bound, and each held up to four places in the window.
- It was sent every batch and certificate, only to turn them down. A late batch went to it again, uncompacted. So a backlog made more work for the gateway's link.

Both need a hiccup to set them off. The successors supply it, by catching up on the same cores.

## What was chosen

A round leaves out whoever says that it is catching up, while a quorum of the others vote. It gets the open batches once it says otherwise.

In virtual time, 40 payments of which a quarter are refused at first took **3,101 ms, and now take under 500.**
On real processes, `bench --wan --crash-rate 0.01 --reads 20 --wallets 400000` gave these. The builds had no LTO. The machine was a shared Zen 5 with IFMA, and all nodes had 8 of its threads, which the larger runs filled.

| The worst ten seconds' p99, in ms | Before | After |
|---|---|---|
| 5 of 16 replaced, at 16,000 a second. The last three pairs took turns, on one seed each | **6,750;** 696; 614; **4,784** | 975; 1,163; 1,000; 1,065 |
| 3 of 10, at 14,000, with one voter's link at 40 Mbit/s | 504 | 438 |
| 3 of 10, with a gateway's link at 110 Mbit/s, and a voter frozen for 1 s | 1,213 | 1,196 |
| 10 of 31, at 6,000, which is more than those cores can do once the successors run | 6,685 | **13,894** |

So among 16 it removed the collapses. But **it lost both pairs in which the old build did not collapse,** and the overloaded pair too, and we did not find out whether that was noise. One run of 7 of 22 on full cores still gave 5,571.

## What it costs

A newcomer gets its first batch up to one poll, a second, after it begins to vote. If a quorum is short, nobody is left out.

## Not built

| Option | Why not |
|---|---|
| A newcomer keeps gateways' batches, and settles their certificates | It would spare the quorum the serving of live entries, which was 5% of a voter's time. It does nothing for the burst, and parks much |
| Catching up is paced | It lengthens every real recovery, to help a machine that runs two validators |

## What stands in the way

A newcomer takes half to two thirds of a voter's processor time, and more while it catches up. Its profile is flat. Where it shares cores with a member of a bare quorum, and they run short, that is an overload like any other.
