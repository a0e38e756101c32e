# Attacking a gateway for three minutes

> 2027-01-02, `41281c3`. **A record.**

An independent model made these runs, with release builds. They had four cores of a machine whose load was between 120 and 310, and up to five ran on those at once. So the times are pessimistic.

## The false gap

This is [the outside check](../../check/README.md), with its two usual excuses, for [K11](../bugs/K11-a-false-gap.md).

| Build | Seed | Result |
|---|---|---|
| `41281c3` | 8 | `D40/false-gap` 1 |
| The same, as a debug build that logs every cursor | 8, twice | Stopped early, once one had shown a cursor set back, and the gap that followed |
| With the fix, and that log | 3 | Passed, with 113,011 transfers certified |
| The same | 8 | Passed, with 113,879 |

In the last run the watched subscriber was told of one gap, while logs turned over within seconds, and had indeed missed 150 payments. One that stays away for up to 4 s was told of a gap then too, and had missed none. That is what K11 leaves open.

## Each attack alone

The attacks are those of outside testing, and of `cli/tests/gateway/exhaustion.rs`, repeated without a pause against default settings. Each attacker had an address of its own, in a network namespace.
A token's holder and a client at another address each paid once a second. The first five ran before the last changes for J8 and Z31.

| Attack | Most MiB in the first and the last 30 s | Peak | Slowest payment, s: token, other |
|---|---|---|---|
| Unread preflights over HTTP/2 | 132, 148 | 148 | 0.1, 0.2 |
| Bursts of 1,024 requests | 184, 188 | 201 | 0.5, 0.4 |
| Forged transfers from 1,000 addresses | 113, 122 | 122 | 0.2, 0.2 |
| Bodies of 24 MB from five addresses | 211, 210 | 211 | 0.1, 0.1 |
| Replays of the other client's old transfers | 76, 93 | 93 | 0.1, 0.2 |
| 3,000 unread padded receipts, with 13 validators | 269, 270 | 294 | 0.5, 0.5 |
| 3,000 unread looks at a frozen account | 156, 155 | 156 | 0.6, 0.6 |
| 200 such looks a second | 86, 91 | 91 | 0.1, 0.1 |
| 33 liars of 100 send the longest votes and pages | 427, 464 | 466 | No honest validator ran |

Replays were then run for 13 minutes, and stayed between 89 and 93 MiB after the second. Preflights, bursts and the long bodies together, for three minutes, left a merchant service at 164 MiB at most, and an indexer at 155.
Each answered another address within 0.6 s.

## All together

These had 13 validators, of which 4 lied, so a payment needed every honest one. Those, the gateway and the attackers all shared the four cores. The gateway's code was that of `c9113b6`.

| Run | Most MiB in each 30 s | Slowest payment, s: token, other | Slowest look at a frozen account, s |
|---|---|---|---|
| With a tenth attack, and the liars flooding the honest validators too | 674, 682, 716, 729, 719, 707 | 32.4, 45.4 | 10.8 |
| With the tenth, and the liars flooding only the gateway | 712, 730, 723, 763, 718, 755 | 9.7, 13.9 | No answer in 178 |
| The nine above | 606, 637, 677, 695, 708, 708 | 5.4, 5.3 | 2.8 |

**Memory stayed far below 2 GB, but no run paid the token's holder within 5 s every time.** In the last, one of its 124 payments took longer. The gateway's busiest threads spent over two thirds of that run waiting for a core.

The tenth attack is new: 300 subscriptions from `oldest` to an account with padded receipts, which are never read, and of which ten are replaced each second. In the second run, the gateway's link to each honest validator was reset 9 to 16 times.
That was [Z32](../bugs/Z32-a-busy-gateway-lost-its-links.md). The tenth attack alone, for a minute, reset no link and delayed nobody. None of this has been repeated on an idle machine.

## After the fix for Z32

Another reviewing model ran the ten attacks again, with the tests' build, and the liars flooding only the gateway. In the *starved* runs, 28 busy loops shared the four cores too, which left the gateway about one core.

| Run | Seconds | Links reset | Slowest payment, s: token, other | Slowest look, s | Peak MiB |
|---|---|---|---|---|---|
| `42d0338` | 80 | 0 | 1.4, 1.3 | 0.8 | 723 |
| `42d0338`, starved | 90 | 122 | 20.9, 31.0 | No answer | 713 |
| With only the room for long receipts, starved | 90 | 107 | 38.5, 23.7 | No answer | 719 |
| With the whole fix, starved | 75 | 2, and none evicted | 9.6, 10.8 | 17.8 | 722 |
| With the whole fix | 180 | 0 | 1.0, 1.1 | 6.8 | 787 |

In the last, the machine's load was about 150, and all of the token's 132 payments were within the 5 s. The most MiB in each 30 s were 616, 684, 725, 780, 778 and 787.

The earlier payment of 5.4 s probably waited for the same threads. We did not trace it.

## Once more, on `8379158`

A third reviewing model wrote the ten attacks anew, and ran them against release binaries. There were 13 validators, of which 4 flooded the gateway with the longest votes and pages, and did nothing else. The gateway was not listed.
All ran at low priority, on a machine of 32 cores whose load was between 160 and 650.

| Seconds | Most MiB in each 30 s | Token's payments: all, over 5 s, slowest | The other address's slowest, s |
|---|---|---|---|
| 180 | 826, 844, 872, 876, 861, 980 | 99, none, 3.4 s | 5.4 |
| 480 | 924, 960, 988, 999, 1,088, 1,162, 1,132, 1,107, 1,106, 1,127, 1,242, 1,226, 1,033, 1,004, 1,014, 1,041 | 263, **one, 5.5 s** | 10.0 |

The first run met the limits, but its memory rose at the end, so the second was longer. Memory rose for six minutes, and fell again. **One of the token's payments was again late.** It was not traced, and no run has had an idle machine.
No link to an honest validator was reset. The preflights were weak: their sender got through under 400 connections in the second run.

## And on `bbf38ff`

A fourth reviewing model made one run of 210 s, against release binaries, with 13 validators of which 4 flooded the gateway as before. Four attacks were outside testing's own code, repeated without a pause, and the other six were written anew.
The machine was shared: all ran at low priority on 20 of its 32 cores, and its load was between 79 and 92. Each payment came on a new connection.

| Most MiB in each 30 s or so | Token's payments: all, median, slowest | The other address's |
|---|---|---|
| 967, 1,024, 1,049, 1,068, 1,073, 1,080, 1,081 | 174, 0.18 s, **0.65 s** | 166, 0.24 s, 1.5 s |

**The late payment did not show, so its cause is still not known.** Even here the gateway's main thread ran for 9 s, and waited for a core for 111 s. The run with the late payment had two to eight times this load, which may be all that there is to it.
Memory rose by less and less, and by 13 MiB in the last three of those spans. No link to an honest validator was reset.

The preflights were slow again: their sender got through 300 connections in two minutes. The limit on open files let the gateway have only 9,808 connections.

## "Not taken", at random

Two siblings with small queues, broken links and a liar were each sent transfers once, in 150 runs of the scripted network. None of the 41,322 transfers that were refused as `overloaded` was ever in a batch.
