# The first runs on many machines

> 2027-01-01, `94449d3`. **A record.** It is of the code up to `0a79fc8`, whose flow control was replaced by [one queue](../decisions/one-queue.md).

These are of the code up to `0a79fc8`, as we reported them then. [Performance](../../docs/performance.md) has the present figures.

**The target** is 150,000 transfers a second among 40 million wallets and 100 validators, 33 of them faulty, with 99% of
payments confirmed within a second of being due. A payment is confirmed when the load has verified its receipt.

**It is met in part.** With all but two validators up, p99 was 352 ms over twelve minutes, and with 33 lying 524 ms. With 33 slow or dark it
sits on the line, at 1.0 s, and one run of the same code gave 1.5 s. With a third away, one honest validator that cannot keep up holds up
everyone: **p99 was 5.8 s in such a run,** and 28 s before the latest fixes. No run that was checked to its end showed a double spend, a lost payment or a wrong balance.

**Those runs made no quorum reads. [The check that does](checks-of-the-promises.md#the-eighth-run-full-size-and-it-failed-after-the-split) has failed three times.** The last, with 16 liars and many
faults, held a p99 of 582 ms for 500 s. Then the committee was split for 8 s. After that the network confirmed only 108,000 a second, and P5 was broken.
[What we changed after that](../incidents/after-an-outage.md) has been run only on one machine. There twenty validators
[pass that check at 50,000 a second](checks-of-the-promises.md#the-ninth-and-tenth-runs-twenty-validators-on-one-machine). At 70,000, near the machine's limit, a split still leaves some payments waiting 47 s.

This page has the runs on many machines, and the comparison with the first version.
[Another](runs-on-one-machine.md) has those on one machine: smaller committees, cost, restarts, floods and merchants.
[The lab's guide](../../crates/lab/README.md) explains the load and each figure.

## At full size

The X runs are of `9c5705f`, and the Y runs of `1219adb`, which [copes better with overload](../incidents/overload.md). The other cases have not been run on newer code. The last column is the best that older code did, on quieter machines.

| Case | Target | Measured | Run | Earlier |
|---|---|---|---|---|
| All up, ten minutes: confirmed p99 | 500 ms | **352 ms**, and 422 in the worst ten seconds | X3 | 344 (H) |
| … settled p99 | 2 s | **664 ms**, with no growing backlog | X3 | 606 (H) |
| … crashed senders' transfers settled, p99 | 3 s | **1.6 s**, for all 1,094,747 | X3 | 1.5 (H) |
| Cut off for ten minutes, then current within | 3 min | *Not shown.* It voted after 55 s, but was 45 s behind when the load ended at 113 s | X3 | 57 s (H) |
| 33 lying, with double spends attempted | 1 s | **524 ms**, but 1,409 in the worst ten seconds | X5 | 426 (F) |
| 33 slow | 1 s | **999.5 ms**, which is no margin. The aim of 700 is missed | X1 | 803 (W4) |
| 33 dark | 1 s | *Missed*: 1,524 ms, and 1,008 with the load's signing out of the way. [5,833 beside a struggling machine](#a-needed-validator-that-struggles) | X2, X4, Y1 | 1,196 (W1) |
| A gateway dies, and then 33 validators at once: worst ten seconds' p99 | 1 s | **811 ms**. Before the fixes, beside a struggling machine, [32 s](#why-x6-collapsed) | Y2, X6 | 680 (W5) |
| The rate at which p99 passes 1 s, all up | | [About 200,000 a second](#the-highest-rate) | X7 to X9 | |

A wallet that has waited a second tries another gateway. Our SDKs mark that try as a *copy*, and a gateway refuses copies while the validators are slow. The lab's
wallets did so only with an option of that time, `--copies`, which W4 and W5 had and no X or Y run did. Without it, a network that is a second behind is sent everything twice.

X3 and H were not quite "all up": two validators were cut off for most of each, to spare a second long run. In X3 their machine was losing 40% of its time
to other tenants after their return, and they stopped gaining on the rest. They were current 23 s after the load ended. Memory peaked at 6,075 MiB.

In X5 one gateway's memory peaked at 2,458 MiB, against about 900 in other runs, and one transfer took 16 s to settle. We do not know why.

![Run X3](../images/full-all-up.svg)

![Run X5](../images/full-lying.svg)

![Run X1](../images/full-slow.svg)

![Run X4](../images/full-dark.svg)

### The highest rate

| Offered a second | Run | Seconds | Settled a second | p50, ms | p99, ms |
|---|---|---|---|---|---|
| 75,000 | X9 | 20 | 74,154 | 191 | 275 |
| 150,000 | X3 | 730 | 149,930 | 213 | 352 |
| 200,000 | X8 | 20 | 196,461 | 250 | 1,081 |
| 250,000 | X7 | 20 | 200,937 | 672 | 14,418 |

![Latency against load](../images/full-load.svg)

The limit seems to be what a gateway can send. It sends each transfer to 100 validators, which at 200,000 a second is about 270 MB a second from each of
twelve. In X8 only one region's gateways passed a second, while the rest stayed under 600 ms, and all use the same validators. In X7 the median validator's
rules were not saturated. More gateways should raise the limit, and so should packing what they send, which they now do. We have not measured either.

### Why X6 collapsed

It had W5's faults, on busier machines, with wallets that do not mark their copies. Two things went wrong.

- When the gateway died, the two others in its region each had to carry 18,750 a second, which is past the limit above. That region fell behind at once.
  So a region needs a spare gateway.
- One validator's machine was losing 38% of its time, and it was 1.7 s behind *before* the 33 were killed. Nobody had noticed, because no quorum needed it.
  Then every quorum did. The network settled 107,000 a second over the run, and some payments waited 40 s. All were confirmed in the end.

In effect 34 validators were faulty, but an overloaded network should still do better than this: goodput fell to about half, as
duplicates and refusals took the slow validator's time. `lantern_validator_queue_seconds` shows such a validator before it is needed.

![Run X6](../images/full-kills-collapse.svg)

Y2 repeated it after [the fixes](../incidents/overload.md), on other machines. The dead gateway's neighbours carried its load with no rise in latency.
No validator was struggling, so it says nothing of the second cause.

![Run Y2](../images/full-kills.svg)

### A needed validator that struggles

Y1 had 33 dark, and two spells over a second. In the first 23 s several machines lost 30 to 50% of their time, and p99 reached 2.4 s. Then from second 45 one
machine with two needed validators lost about 40%, during a checkpoint, and could not keep up. The gateways refused the excess, the network went on at
125,000 to 147,000 a second, and p99 reached 9 s. No promise was broken. **With exactly a quorum, one slow machine still costs the target.**

![Run Y1](../images/full-dark-struggling.svg)

### The machines

100 validators ran two to a machine on 50 eight-core virtual machines. Twelve six-core machines each ran a gateway and a
twelfth of the load. Runs A and B had six and four cores. All were AMD EPYC, and those that we looked at had AVX-512 IFMA.
Traffic passed through a tunnel that took about a core of each machine, with an MTU of 60,000 bytes, which is kinder than
the internet's. The machines were shared with other tenants, and some lost up to 45% of their time to them.
The W and X runs had [these kernel settings](../../deploy/90-lantern.conf), and BBR.

They were spread evenly over four regions, with these round trips added, in milliseconds:

| | west | europe | asia |
|---|---|---|---|
| east | 65 | 80 | 160 |
| west | | 140 | 110 |
| europe | | | 220 |

The steps are those of [the lab's guide](../../crates/lab/README.md#on-many-machines), with a new seed for each run:

    lantern-lab prepare --validators 100 --wallets 40000000 --disk-budget-mib 10000 [--faulty 33:lying] ...
    lantern-lab load --shards 12 --rate 150000 --seconds 790 --crash-rate 0.01 ...

### Every run

In order. The rate is 150,000 a second unless it says otherwise, of which 1% crash. *Placed* means that the faulty
validators were put on the 17 machines that had lost the most time in C and E, from all four regions. That favours us, so
compare C and E. The raw figures are in [results/many-machines.jsonl](../../docs/results/many-machines.jsonl).

| Run | Code of | Case | Seconds | p50, ms | p99, ms | Validator µs | Checked |
|---|---|---|---|---|---|---|---|
| A | before `d8cee14` | All up, smaller machines | 65 | 7,275 | 58,196 | 19.2 | P5 broken: some waited over 30 s |
| B | the same | The same, at 100,000 | 20 | 201 | 307 | | Receipts only |
| C | `d8cee14` | 33 dark | 60 | 7,930 | 54,002 | 14.9 | P5 broken |
| D | `d8cee14` | Two cut off | 550 | | | | [Stopped confirming](../incidents/full-scale.md#seven-minutes-in-the-network-stopped) at 437 s; abandoned |
| E | `304e771` | 33 dark | 70 | | | | Backlog of 1.9 million; abandoned |
| F | `304e771` | 33 lying, placed | 75 | 279 | 426 | 11.7 | No violation |
| G | `304e771` | 33 slow, placed | 60 | 1,737 | 11,534 | 12.9 | P5 broken |
| H | `996d234` | Two cut off for 613 s | 790 | 209 | 344 | 10.8 | No violation |
| I | `996d234` | A gateway and 33 killed, placed | 75 | 260 | 2,458 | 10.2 | Six of the killed gave no final state in time; the other 94 agreed |
| J | `e31e592` | 33 slow, placed | 60 | 356 | 3,998 | 11.1 | No violation |
| K | `e31e592` | 33 dark, placed | 60 | 3,200–3,900 | 19,400–31,500 | | A load machine was lost. The other eleven's payments were all confirmed, some after a minute |
| L | `e31e592` | All up, at 200,000 | 20 | | 352–729 | | Not checked. These are each second's p99, at four of eleven loads |
| N | `c89b457` | 33 dark | 60 | 574 | 11,010 | 11.5 | No violation |
| O | `c89b457` | 33 dark | 45 | 885–1,393 | 3,474–5,767 | | Receipts only. These are the twelve loads' own figures |
| P | `c89b457` | 33 dark, to watch the links | 15 | | | | Stopped when the load ended |
| W1 | `cf0e075` | 33 dark | 50 | 340 | 1,196 | 11.2 | No violation |
| W2 | `cf0e075` | 33 slow | 50 | 5,833 | 37,225 | 16.9 | P5 broken. All were confirmed, the last after 57 s |
| W3 | `cf0e075` | 33 dark, with CUBIC in place of BBR | 50 | 295 | 1,344 | 10.3 | No violation |
| W4 | `cf0e075` | 33 slow | 35 | 332 | 803 | 10.2 | No violation |
| W5 | `cf0e075` | A gateway killed at 12 s, and 33 validators at 25 s | 55 | 270 | 623 | 10.1 | No violation |
| X1 | `9c5705f` | 33 slow | 120 | 344 | 999.5 | 10.4 | No violation |
| X2 | `9c5705f` | 33 dark | 120 | 320 | 1,524 | 10.8 | No violation |
| X3 | `9c5705f` | Two cut off for 601 s | 730 | 213 | 352 | 10.5 | No violation |
| X4 | `9c5705f` | 33 dark | 120 | 320 | 1,008 | 10.8 | No violation |
| X5 | `9c5705f` | 33 lying | 70 | 262 | 524 | 11.4 | No violation |
| X6 | `9c5705f` | As W5 | 50 | 1,540 | 28,050 | 11.7 | P5 broken |
| X7 | `9c5705f` | All up, at 250,000 | 20 | 672 | 14,418 | 11.1 | No violation |
| X8 | `9c5705f` | All up, at 200,000 | 20 | 250 | 1,081 | 9.3 | No violation |
| X9 | `9c5705f` | All up, at 75,000 | 20 | 191 | 275 | 13.8 | No violation |
| Y1 | `1219adb` | 33 dark | 90 | 471 | 5,833 | 11.4 | No violation |
| Y2 | `1219adb` | As W5 | 50 | 250 | 647 | 10.4 | No violation |

In N, O, P, W4 and W5 the wallets marked their copies. W4 was run to learn why W2 had failed, and does not excuse it. W1 to W5 were too short
to say much of checkpoints: the first came as the load ended.

Up to X3 the load was usually started only a few seconds ahead, so it was still signing, on the gateways' machines, in the first 12 s. From X4 it was
started earlier. [X4 does not replace X2](../replaced-tests.md#the-load-that-was-still-signing).

A run tests only the promises that its load and faults reach. None of these made quorum reads or lost a disk:
[the check of each promise](checks-of-the-promises.md) does. Three earlier runs with eight validators are in the
raw figures, and in [the journal](../incidents/full-scale.md).

### Why 33 dark or slow was missed

With everyone up, a batch needs the fastest 67 votes, and a struggling machine or link goes unnoticed. With 33 away it needs all of the rest,
and all 804 links from the gateways.

| Cause | How we knew | What changed |
|---|---|---|
| A few machines lost up to 37% of their time, and could barely check the signatures | Their counters | [A validator that is behind skips them](../decisions/vouching.md) |
| Such a machine's next limit was the one thread that runs the rules | It was runnable 94% of the time | [That thread is cheaper](../decisions/the-rules-thread.md) |
| Single links stalled for seconds, with the receive window shut | `ss` in run P, and then with no protocol at all | [Validators open it](../decisions/links.md) |
| A stall made more work, and the gateway took one slow link for overload | Its window fell to 1,024 while validators were half idle | [A backlog costs no more for each payment](../incidents/backlogs.md) |
| A validator that was behind fetched from its peers what was in its own queue | In W2 it took more bytes from them than from gateways | [It now waits for its queue](../incidents/own-queue.md) |

N and O had the first, and a part of the second and fourth. They went wrong in their first second, and then took over 30 s to drain.
W1 to W5 had the first four, and the X runs all five.

W1 missed in its first seven seconds, when one machine's rules were saturated, and again for three when two machines lost 40% of their time. No design
can hide a stalled validator that every quorum needs. X1 had three such spells, and recovered from each within six seconds. In X4, only the first eleven seconds
passed a second. What is left is that cold start, which we have not explained, and [BBR's pauses](../incidents/own-queue.md#what-failed), which cost about 200 ms at p99.

![Run W2](../images/full-slow-collapse.svg)

## Smaller committees, with a bare quorum

Every validator here takes the full 150,000 a second, with 1% of senders crashing, and every honest one is needed. Only the committee is smaller.
Each is one run, with faulty validators wherever they fell.

**On the wide-area profile,** ten validators with three dark ran on seven machines, of which one had two cores and the rest four. Four more
machines ran gateways and load, with four million wallets, for 30 s. With vouching alone p99 was 21 to 25 s. On `1ca52a8`, with the links and most of
the rest mended, it was **639 and 582 ms**, with no violation.

**With 40 million wallets,** `cf0e075` ran on 13 eight-core machines in one place: nine for validators, and four for a gateway and a quarter of
the load each. Each machine delayed what it sent, to give round trips of 50 to 220 ms between gateways and validators.

    lantern-lab prepare --validators 22 --wallets 40000000 --disk-budget-mib 10000 --faulty 7:dark ...
    lantern-lab load --shards 4 --rate 150000 --seconds 60 --crash-rate 0.01 ...

| Run | Validators | Seconds | p50, ms | p99, ms | Worst 10 s | Settled p99 | Crashed p99 | Checked |
|---|---|---|---|---|---|---|---|---|
| R | 22, with 7 dark | 60 | 270 | **909** | 2,261 | 1,409 | 3,179 | No violation |
| S | 22, with 7 slow | 60 | 3,637 | *52,429* | never | 54,002 | 7,537 | *P5 broken*: 38,718 were unconfirmed when the load gave up. No final states were taken |
| T | 22, all up | 20 | 221 | *1,016* | 1,032 | 2,064 | 3,539 | No violation |
| U | 13, with 4 slow | 60 | 246 | **705** | 1,671 | 1,278 | 2,490 | No violation |
| V | 13, with 4 lying | 60 | 201 | **467** | 533 | 950 | 1,966 | No violation |

**S failed.** Its validators were half idle, and its two farthest gateways confirmed about two thirds of their load. Each had to send 130 MB a second
through 110 ms of added delay. T was run to see why: with no fault at all, the two busiest links of one such gateway were resending 15 and 21% of their
bytes. U sends what R does, about 80 to 90 MB a second, and held. So we put S down to the network that we had, but U is a lighter test and does not prove that.
At full size a gateway sends 200 MB a second. W2 has since failed in the same way for another reason, which S may share.

In R and U the worst ten seconds are the first, when the load goes from nothing to the full rate. After the first 13 s, no second's p99 passed 860 ms.

![Run R](../images/bare-quorum-dark.svg)

## Ten minutes away, with a lying source

Run M, on the code of `3714345`: seven validators on an eight-core machine each, eight gateway machines, no added delay, 40
million wallets and 150,000 a second for 740 s. One validator lied in its feed, and another was cut off for 604 s, which is
90 million transfers. All 109,891,928 payments were confirmed, with a p99 of 62 ms, and 197 ms in the worst ten seconds.

When the load ended, 133 s after its return, that validator was voting and had settled as many transfers as the others. Its
disk's activity suggests that it was current after about 40 s. We have no better figure, and no comparison of the ledgers:
the final states had not been taken when we released the machines, 40 s after asking for them, and we do not know why.
It has since been [shown in full on one machine](runs-on-one-machine.md#ten-minutes-away-and-a-lost-disk).

## Against the first version

`baseline` (`fb2a8e5`) is the first commit that paid a merchant from end to end. It and `cf0e075` ran alternately, each with
its own lab, on an otherwise idle machine with 32 cores and no AVX-512 IFMA:

    lantern-lab bench --validators 10 --wallets 4000000 --rate 15000 --seconds 30 --out run --json
    lantern-lab bench --validators 10 --wallets 4000000 --rate 70000 --seconds 20 --faulty 3:dark --crash-rate 0.01 --out run --json

| Load | Code | p50, ms | p99, ms | Validator µs | Memory, MiB |
|---|---|---|---|---|---|
| 15,000 | `baseline` | 22.8, 24.1, 23.3 | 58.9, 55.9, 51.8 | 56.4, 56.3, 54.4 | 462, 460, 460 |
| | `cf0e075` | 20.8, 20.0, 20.3 | 43.6, 40.5, 42.5 | 41.9, 39.6, 39.7 | 470, 476, 488 |
| 70,000, three dark | `baseline` | 225, 201, 152 | 631, 455, 459 | 44.2, 44.4, 43.4 | 697, 697, 704 |
| | `cf0e075` | 65, 63, 65 | 336, 209, 232 | 31.9, 31.0, 31.4 | 689, 719, 679 |

`9c5705f` was compared in the same way. At 15,000 the machine's host was badly contended, and the latencies show only that.

| Load | Code | p50, ms | p99, ms | Validator µs | Memory, MiB |
|---|---|---|---|---|---|
| 15,000 | `baseline` | 26, 238, 30 | 320, 631, 70 | 64.0, 70.8, 61.1 | 468, 472, 463 |
| | `9c5705f` | 158, 25, 31 | 565, 86, 120 | 55.3, 43.8, 46.9 | 496, 482, 484 |
| 70,000, three dark | `baseline` | 389, 242, 209 | 819, 590, 541 | 45.7, 44.2, 43.3 | 699, 705, 688 |
| | `9c5705f` | 67, 68, 65 | 266, 442, 361 | 32.7, 33.0, 32.6 | 679, 688, 686 |

`b91545d` was compared at the higher load only:

| Load | Code | p50, ms | p99, ms | Validator µs | Memory, MiB |
|---|---|---|---|---|---|
| 70,000, three dark | `baseline` | 182, 133, 152 | 590, 393, 459 | 43.8, 42.8, 43.4 | 689, 692, 690 |
| | `b91545d` | 59, 60, 60 | 291, 352, 307 | 29.9, 30.2, 29.7 | 687, 681, 689 |

And so was `17f9d2e`. Its host was contended during the first run of `baseline`. Memory is up by about 100 MiB, since [recent batches are kept longer](../incidents/after-an-outage.md#cuts-and-disks).

| Load | Code | p50, ms | p99, ms | Validator µs | Memory, MiB |
|---|---|---|---|---|---|
| 70,000, three dark | `baseline` | 1,376, 170, 168 | 7,275, 426, 455 | 51.6, 42.5, 42.8 | 763, 697, 698 |
| | `17f9d2e` | 63, 62, 61 | 336, 344, 168 | 31.0, 30.5, 31.4 | 773, 793, 787 |

And the final code, `3af42ff`:

| Load | Code | p50, ms | p99, ms | Validator µs | Memory, MiB |
|---|---|---|---|---|---|
| 70,000, three dark | `baseline` | 162, 117, 135 | 430, 483, 479 | 43.2, 42.0, 43.2 | 693, 695, 689 |
| | `3af42ff` | 58, 61, 62 | 223, 168, 283 | 29.6, 30.9, 30.7 | 793, 781, 763 |

Every payment was confirmed in all forty-two. Most of the gain here is probably from choosing the quicker verifier for a processor
without IFMA. An earlier comparison of `3714345` at the lower load showed no difference: 54 to 60 ms, against 54 to 63.

## Trade-offs

Both sides of each were built and run. The losers are in the history, under these names.

- **Lists of Ed25519 votes against BLS aggregates** (`bls-votes`, `32d6f88`). BLS makes a receipt 573 bytes instead of 5,198. But liars
  who make their votes differ raise a gateway's cost for a batch from 3.5 ms to 43 or more.
  [We kept the lists.](../decisions/vote-signatures.md) A lone receipt from 100 validators verifies in 0.44 ms with IFMA, and
  in 2.2 to 4.1 ms without.
- **Asking everyone to vote against asking a quorum and a few spares** (`checking-fewer`, `10a226d`). It saved a tenth of the CPU with
  all up, nothing with a third dark, and collapsed with a third slow. [Everyone votes.](../decisions/checking-fewer.md)
- **Every validator checking every sender against taking a batch's signatures on `f + 1` votes.** A validator does the first while it
  keeps up, and [the second when it has fallen behind](../decisions/vouching.md). The version without that is `c1f881e`.
