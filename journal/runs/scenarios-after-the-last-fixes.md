# Scenarios and seeds after the last fixes

> 2027-01-03, `15a0a12`. **A record.** Later commits change only the lab, tests and documents.

More bugs were mended after [the runs on `dce7b7c`](scenarios-on-the-final-code.md), so some scenarios were played again. These are release builds on one machine, beside other work.
`352e223` lacks the fixes of [Z262, Z269, Z275 and Z280](../bugs/README.md), and `6248c10` the last two. Each is a few lines, in a validator that doubts its disk.

**Two runs failed.** No run spent money twice.

| Scenario | Build | Cores | Payments | p99, slowest | Verdict |
|---|---|---|---|---|---|
| `third-size-one-machine` | `352e223` | 21 | 366,297 | 5.6, 9.8 s | Passed; caught up in 13 s, and rebuilt in 27 s |
| `worst-and-shipped` | `6248c10` | 22 | 2,375,992 | 8.5, 10.4 s | Passed |
| `worst-and-direct` | `6248c10` | 12 | 599,418 | 0.14, 0.33 s | Passed |
| `starved` | `6248c10` | 12 | 1,069,287 | 4.1, 5.5 s | Passed |
| `indebted` | `6248c10` | 10 | 14,000 | 0.11, 0.26 s | Passed |
| `every-fault` | `6248c10` | 12 | 1,837,293 | 7.7 s, never | **Failed:** P2 and P5 |
| `starved-laggard` | `6248c10` | 10, shared | 2,000,000 | 28, 51 s | **Failed:** P5 |
| | `15a0a12` | 10 | 2,000,000 | 0.39, 0.76 s | Passed; caught up in 58 s |
| | `dce7b7c` | 10 | 2,000,000 | 0.45, 0.97 s | Passed; caught up in 58 s |

The other scenarios were not played again. Among them are `power-cuts`, `freeze`, `freeze-far-gateways` and `partition`, which failed before, and for which nothing was mended.

`lantern-lab sim --reboots --seeds 0..100000` had no violation on `6248c10`. That is weak evidence about old disks: as many seeds were clean on `dce7b7c`, which had the double spends Z252, Z262, Z263, Z269, Z275 and Z280.
Scripted attacks found each, and nearly every attack on one fix found another. So there are probably more, wherever two validators come back on old disks at once.

## starved-laggard

The failed run shared its cores with builds and simulations, and was behind from its first seconds. To tell that from a new bug, the old build and the new were played side by side, on cores that had no other work. They did alike.
That pair was played twice. Both passed the first time too, but wrote over each other's figures.

## every-fault

Every honest ledger had 1,877,684 transfers, where the checker expected two more (P2). Three later payments of two senders were never confirmed (P5).
Two transfers of senders that crash had never settled. Both were due in the second before validator 7 lost its disk. The run kept no record of who held them, so **the cause is inferred, and the failure stands.**

It is very likely the lab's false alarm. Such a sender vanishes once one honest validator has voted. If that one loses its disk within about a second, the transfer exists nowhere, and nobody has a receipt.
[The lab shows such a transfer again](../replaced-tests.md#a-crashed-transfer-whose-only-holder-lost-its-disk-stands), but not in a scenario with a timetable, whose senders are told of no lost disk.

A lab that printed each stuck transfer's holders played the same network with six wipes, and four times the share of senders that crash. It broke P2 and P5 in the same way on the old build and the new:

| Build | Transfers stuck for 18 s | Of those, with one holder, which was wiped within 1.3 s |
|---|---|---|
| `dce7b7c` | 181 | 181 |
| `0e1e95c` | 208 | 208 |

With a lab that told its senders of lost disks, that run passed on `0e1e95c`, and so did `every-fault`. Neither counts, since [that change was weaker, and was undone](../replaced-tests.md#a-scenarios-crashing-senders-hear-of-lost-disks-too-undone).
