# Vouching by plan

> 2027-01-08, `589ca243`. **Holds.** A million a second on eight cores has not been shown.

## The problem
A checked transfer costs a validator about 8 µs, and a vouched one 2.1. Eight cores have 8 for each of a million. [Vouches](vouching.md) helped only a validator that was a round trip behind
`f + 1` others. When all are equally busy, none is. And gateways [did not let a slow one get that far behind](../bugs/Z590-a-starved-validator-sets-the-rate.md).

## Options
- **Each validator leaves two gateways in five to the others.** [That was built and removed](a-million-on-eight-cores.md). It needs no message. But it cannot know who is dark or near, and nothing ensures that `f + 1` honest validators check.
- **The gateway names the checkers, and the rest always wait.** That adds up to a round trip at any load. Not built.
- **The gateway names who may wait, and each of those decides.** Chosen. It names `f`, so `f + 1` honest validators always check. A sixth of those are the slowest. Its own region goes next, since that wait is hidden behind the furthest vote.
  A validator waits for a near gateway's vouch once its verifying threads, or [since `903c7d16`](#when-the-rules-are-the-busy-thread) its rules, are half busy, and for the furthest one's at nine tenths. A batch that waits is in no queue, so it holds up nothing.

## On a small network
These are runs of `bench --wan`, of 10 or 12 s with four gateways, in one build with the plan off and on in turn. The machine's load average was 130 to 290, and the build had no LTO.
Validators used the conservative signature code, which is five times slower, so that they and not the gateways were the limit. That favours the plan. No run broke a promise.

| Validators, and their cores | A second | p99 without, ms | With |
|---|---|---|---|
| 5 of 17 slow, on 4 | 10,000 | 6,029 | 1,180 |
| 5 of 17 worst, on 4 | 10,000 | 4,325 | 3,408 |
| 5 of 17 dark, on 4 | 10,000 | 3,867 | 2,884 |
| 5 of 17 dark, on 4 | 7,500 | 1,507 | **1,851** |
| 3 of 10 dark, on 7 | 24,000 | 541 | **590** |
| 3 of 10 dark, on 7 | 30,000 | 1,278 | 746 |
| 3 of 10 dark, on 7 | 32,000 | 737, 1,393, 1,360 | 623, 623, 664 |
| 3 of 10 dark, on 7 | 36,000 | 1,704 | 787 |
| The same, but one shares four cores with twelve busy loops | 20,000 | 1,180, 4,325, 1,475 | **2,851,** 959, 893 |

The last row reproduces Z590: without the plan, the last voter waited about 130 ms and then verified for 160, in two runs of three.
**In overload, reads were slower with the plan:** their p99 was 9 s against 4, in the second and third rows. We did not find why.

## One validator among 100
These are runs of `solo`, of 8 s with the fast signature code, 300 reads a second and 1% of senders crashing. Other programs shared the validator's cores.

| Offered, and cores | The plan | µs a transfer | Settled, thousands a second | p99, ms |
|---|---|---|---|---|
| 450,000, on 4 | Off | 7.0, 8.4, 7.3 | 337, 407, 366 | 2,163, 1,098, 1,950 |
| | On | 6.4, 6.2, 5.7 | 419, 422, 354 | 639, 950, 2,720 |
| 1,000,000, on 8 | Off, with an older lab | 7.1, 7.4, 8.0 | 734, 474, 458 | 2,589, 7,471, 8,061 |
| | On | 7.6, 7.2, 6.1 | 476, 272, 607 | 9,699, 11,928, 9,568 |

**At a million the plan did worse.** In the last run the validator used only about four cores. By reading, busy senders' transfers filled the played gateways' small pools, since each run now stays open longer.
We changed that before the runs on four cores, but did not run a million again. On a real network too, a longer round lowers what one sender can send.

## When the rules are the busy thread
At the peak on many machines, the slowest validator seldom waited for vouches. Its rules were 84% busy and held verifying back, so the verifying threads, which alone decided, looked 42% idle. `903c7d16` also counts the rules' thread.

We also tried two-byte tags of recipients, by which feeds and reads find an account's payments. `44f06ccf` has the code, which is kept only in the history.
In four pairs of runs on the emulator, lookup threads used 1.3 to 3.2 s with both changes, against 0.7 to 1.1 without, and validators used 10 to 22% more. We did not find why, and left the tags out.

These are runs of `solo` at 650,000 a second, on eight cores of a busy machine, with no LTO.

| Build | µs a transfer | p99, ms | Share vouched |
|---|---|---|---|
| `2bd59218` | 7.33, 7.40, 8.81 | 877, 438, 328 | |
| With tags | 7.16, 7.21, 8.14 | 348, 516, 307 | 0.26, 0.31, 0.22 |
| With tags and `903c7d16` | 7.45, 7.30, 8.32 | 418, 455, 365 | 0.33, 0.30, 0.27 |

**So `903c7d16` showed no gain there.** It was kept for the cause that the counters showed at full size. [The queue has since replaced it](waiting-under-attack.md).

## What failed
- **A wider window.** We first had gateways count a vouch's round trip as the network's delay for every voter, so that a slow one could fall far enough behind. Nine of the gateway's tests failed, five because
  a batch then took over a second in overload. Only a wait by plan counts so now.
- **Leaving certificates for the next batch's thread.** In one profile of `solo` at 150,000 a second, equations of under 384 terms took about 6% of the process, and a thread that has just ended a group takes waiting certificates alone.
  With those held back, a transfer cost 8.7, 10.6, 13.6, 12.0 and 11.2 µs, against 11.9, 11.0, 12.8, 10.8 and 11.9. The first had a disk stall, and the rest is noise. `a610a23a` has the code.
  So what [smaller batches cost](../runs/small-batches-at-full-size.md#what-holds-the-tail) has not been won back.
