# Z282: A scenario could demand a transfer that no longer existed anywhere

> 2027-01-03, `6248c10`. **Fixed.** This was a fault of the lab, and not of the network.

## How it showed

`scenarios/every-fault.toml` failed. Every honest ledger had 1,877,684 transfers, where the checker expected two more (P2), and three later payments of two senders were never confirmed (P5).
Two transfers of senders that crash had never settled. Both were due in the second before validator 7 lost its disk. The run kept no record of who held them, so their cause is inferred from what follows.

## The cause

Such a sender vanishes once an honest validator has voted for its transfer. If that is the only one, and it loses its disk within about a second, the transfer exists nowhere, and nobody has a receipt.
[The lab shows such a transfer again](../replaced-tests.md#a-crashed-transfer-whose-only-holder-lost-its-disk-stands). But its senders heard of lost disks only when the checker did, and a scenario with a timetable tells the checker of no fault.

A lab that printed each stuck transfer's holders played the same network with six wipes, and four times the share of senders that crash. It broke P2 and P5 in the same way on both builds:

| Build | Transfers stuck for 18 s | Of those, with one holder, which was wiped within 1.3 s |
|---|---|---|
| `dce7b7c` | 181 | 181 |
| `0e1e95c` | 208 | 208 |

## The fix

The senders of every load in the lab's process now hear of each lost disk. The checker is told no more than before, and no scenario, limit or seed changed.
Loads that run as processes of their own, as under `scripts/one-machine`, still do not hear, so the false alarm can come there.

## What it cost

As in runs with no timetable: had that one holder already passed the transfer on, a failure to finish it would now be hidden.

## Tests

It has no test in CI. With the fix, that run of six wipes showed 170 transfers again, settled all 32,457, and kept P2, P5 and P6.

## The independent attack

Nobody has attacked it yet.
