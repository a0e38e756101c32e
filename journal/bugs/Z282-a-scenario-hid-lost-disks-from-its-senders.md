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

As in runs with no timetable, a failure to finish a transfer is now hidden if all its holders lose their disks before it is seen to settle. That is so even if one had already passed it on, and however long it had been stuck.

## Tests

It has no test in CI. With the fix, that run of six wipes showed 170 transfers again, settled all 32,457, and kept P2, P5 and P6.

## The independent attack

An independent reviewer read the change and the logs of those runs, and played no scenario. The change stays.

- **The diagnosis fits, but is still an inference for the run that failed.** Its only unsettled transfers were due in second 54, and validator 7's disk was damaged at 55 s. A lock is not handed over for 0.7 s, so no network could keep what the test asked.
- **Why so many had one holder.** 46% and 48% did in the runs of six wipes, though each is shown to four. By reading, a busy validator [refuses an address](../../crates/core/src/validator/replica/leftovers.rs) that has over 64 locks open, and all these senders share one. They try again until any one honest validator votes. The refusals were not logged.
- **The rule does fire where it is not needed.** The stuck transfers were taken at most 0.8 s before the wipe, but the lab takes about 1.3 s to see one settle. So perhaps two in five of those shown again would have settled anyway. The totals show no great excess: 170 shown again, against 181 and 208 stuck without the rule. And none of the 170 had been stuck for long, since the slowest transfer of that run took 2.9 s.
- **`every-fault` then passed, and showed 29 of 37,707 again,** where two had stuck in the run that failed, and none in two earlier runs. All 29 had one holder: 3 at the wipe, and 26 at the damage. They come in batches, and that run was busier (34 µs a transfer, against 28), which should make lone holders commoner. That may explain the gap, but it was not shown, and their ages were not recorded.
- **What is still tested.** A transfer that is shown again goes to four validators at most, so the network must still finish it. Five of the nine honest validators never lose a disk, and none does in the last 69 s.
