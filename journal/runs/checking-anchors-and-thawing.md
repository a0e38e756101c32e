# The outside check, with anchors and thawing

> 2027-01-08, `f3792ddb`. **A record.**

A model that wrote none of the product extended [the outside check](../../check/README.md) to [the new promises](../../check/promises.md), and ran it.
It worked from the documents, and from the authors' notes on the read of a lane, which the protocol's page did not have yet. It read none of the Rust.

These are debug builds, up to three runs at a time on seven cores, of a 32-core machine that was compiling throughout. "Load" is the machine's load average as the run began, and "Stalls" is the check's own count.
Every run is here, and none was repeated to get a pass. **Of 28, 20 passed. Only the two controls, which have no anchors on purpose, spent money twice or reversed a payment.** They certified 1.5 million transfers.
No check was found unable to fail. All excused `P8/undecided` ([J21](../bugs/J21-split-vote-read.md)), and all but `scripts/test-promises` also `P3/signed-twice-after-loss` ([J22](../bugs/J22-second-signature.md)). "Excused" counts those two.

| Run | Commit | Flags | Load | Stalls | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|---|---|---|---|
| 1 | `24928abf` | `scripts/test-promises` |  | 0 | 38 | 5,167 | 24 and 0 | Passed |
| 2 | `24928abf` | `-seed 101 -faulty dark -lesser=false -acts thaw,treasury-lane` | 87 | 0 | 43 | 10,549 | 72 and 0 | `P9/ledger` 20 |
| 3 | `24928abf` | `-seed 102 -faulty dark -lesser=false -acts anchored-reboot,anchored-reboot-all,anchor-killed-all` | 87 | 0 | 38 | 1,721 | 20 and 0 | Passed |
| 4 | `24928abf` | `-seed 103` | 66 | 0 | 519 | 131,682 | 532 and 10 | `P5/late` 1 |
| 5 | `24928abf` | `-seed 104 -anchor` | 66 | 0 | 388 | 45,607 | 365 and 7 | Passed |
| 6 | `24928abf` | `-seed 105 -anchor=false -lesser=false -acts anchored-old-machine,anchored-old-memory` | 66 | 0 | 117 | 4,461 | 34 and 2 | A control: `P3/certified-twice` 1, and what follows from it |
| 7 | `8732dc39` | `-seed 106 -faulty dark -acts call-off,thaw,merchant-snapshot,treasury-lane,indexers-away-vault` | 154 | 0 | 204 | 55,434 | 366 and 0 | `D109/history` 2, `D50/history` 50 |
| 8 | `8732dc39` | `-seed 107 -faulty dark -lesser=false -budget-mib 64 -acts anchored-reboot-all,thaw` | 124 | 0 | 48 | 6,477 | 50 and 0 | Passed |
| 9 | `bab063bd` | `-seed 108 -faulty worst` | 90 | 0 | 471 | 154,857 | 630 and 0 | `D27/over-budget` 4 |
| 10 | `bab063bd` | `-seed 109 -faulty fickle` | 90 | 0 | 434 | 171,519 | 385 and 0 | Passed |
| 11 | `bab063bd` | `-seed 110 -anchor=false -lesser=false -acts anchored-old-machine` | 90 | 0 | 39 | 2,867 | 58 and 3 | A control: `P3/certified-twice` 3, and what follows from it |
| 12 | `bab063bd` | `-seed 111 -faulty dark -acts reboot-all-trusted,call-off,thaw,merchant-snapshot,indexers-away-vault` | 145 | 0 | 214 | 46,983 | 270 and 0 | `D48/after-restore` 1 |
| 13 | `611333b9` | `-seed 112 -faulty dark` | 88 | 0 | 280 | 141,906 | 350 and 0 | Passed |
| 14 | `611333b9` | `-seed 113 -anchor -faulty worst` | 88 | 0 | 159 | 16,163 | 213 and 0 | Passed |
| 15 | `10b4bf1b` | `-seed 114` | 78 | 0 | 370 | 125,462 | 391 and 9 | Passed |
| 16 | `10b4bf1b` | `-seed 115 -anchor` | 78 | 0 | 297 | 44,631 | 304 and 6 | Passed |
| 17 | `10b4bf1b` | `scripts/test-promises` | 74 | 0 | 107 | 11,454 | 90 and 0 | Passed |
| 18 | `10b4bf1b` | `-seed 116 -acts reboot-old-disk,reboot,reboot-all-trusted,wallet-lost,merchant-snapshot,indexers-away-vault` | 142 | 0 | 161 | 43,293 | 182 and 1 | Passed |
| 19 | `ae08fbcd` | `-seed 117 -faulty worst` | 54 | 0 | 374 | 151,220 | 542 and 0 | `D6/exit` 1 |
| 20 | `ae08fbcd` | `-seed 118 -anchor -faulty fickle` | 54 | 0 | 193 | 25,864 | 157 and 0 | Passed |
| 21 | `ae08fbcd` | `-seed 119 -acts thaw,anchored-old-memory,thaw,anchored-old-machine,call-off,anchored-old-disk-emptied` | 54 | 0 | 201 | 20,900 | 288 and 2 | Passed |
| 22 | `3bcf016e` | `-seed 120` | 72 | 0 | 378 | 120,057 | 428 and 9 | Passed |
| 23 | `3bcf016e` | `-seed 121 -anchor` | 72 | 0 | 319 | 54,346 | 338 and 7 | Passed |
| 24 | `12856f94` | `-seed 122 -acts anchored-old-memory,anchored-old-machine,anchored-old-disk-emptied,anchor-restored,anchor-emptied,anchored-reboot-all,thaw,call-off` | 76 | 0 | 169 | 29,611 | 193 and 2 | Passed |
| 25 | `12856f94` | `scripts/test-promises` | 76 | 0 | 71 | 12,210 | 72 and 0 | Passed |
| 26 | `12856f94` | `-seed 123 -faulty worst -acts pause,kill,thaw,treasury-lane,merchant-snapshot` | 60 | 0 | 84 | 11,755 | 114 and 0 | Passed |
| 27 | `f3792ddb` | `-seed 124 -acts anchored-old-memory,anchored-old-machine,old-disk,anchored-reboot,call-off` | 63 | 0 | 99 | 13,890 | 142 and 2 | Passed |
| 28 | `f3792ddb` | `scripts/test-promises` | 63 | 0 | 74 | 11,894 | 76 and 0 | Passed |

Run 1 is the check as it was, which needed no change to pass. The check was still being written during runs 2 to 8: until run 7 it had no `call-off`, and did not require a thawed history to add up.

## What the product broke

| Run | What happened | Why |
|---|---|---|
| 4 | A payout took 34.7 s, against a limit of 30. | Every validator had rebooted, with no anchors. A quorum voted 17.5 s after their start, where the documents say about 13 s, and the check counts a doubt as time with a quorum. The payout then met a lying gateway and a paused one. |
| 9 | A store was up to 39 KB over its budget of 4 MiB, for 4 s. | [Z12](../bugs/Z12-leeway-beyond-the-budget.md), a known issue. Its log says that it settled beyond the budget, to help make a checkpoint. |
| 12 | A restored wallet said `unsure`, and signed nothing, for 39.5 s. | Both indexers had been away. The vault filled their holes, but one was complete only 56 s after its start. It was not shown whether the load alone explains that. |

## A signal from outside

In run 19 a gateway was ended by `SIGHUP` while the check had it paused, which counts as `D6/exit`. The check never sends that signal. The shell that had started the run ended in the same second,
and Linux hangs up on stopped processes that are orphaned so. That is the likely cause, and was not proved. Nothing else broke in that run.

## What the check got wrong

| Run | The mistake |
|---|---|
| 2 | It took the rows of `/accounts` to come in order of lane, which no document said. |
| 6 | One answer from `/accounts` was missing in the last round, most likely for the check's own timeout of 2 s. It was judged as an empty ledger. [That rule was replaced](../replaced-tests.md). |
| 7 | It counted a payment to oneself twice in a history, which lists it both ways. |

## Two more runs, on the final code

Both were of a debug build of `f3792ddb`, beside the test suite and a sweep of seeds, with the usual two checks excused. **Both failed.** Neither spent money twice.

| Flags | What broke |
|---|---|
| `-seed 201` | `D40/false-gap`, once: a gateway reported a gap to a subscriber that had missed nothing. It looks like [K11](../bugs/K11-a-false-gap.md), but was not traced. That fix is in the SDKs, and the check follows gateways directly, as any other client would. |
| `-seed 202 -anchor` | `D27/over-budget`, once: a store was 1.5% over its 4 MiB while its anchor was down. It looks like [Z12](../bugs/Z12-leeway-beyond-the-budget.md), but was not traced. |

## The traps work

With anchors, no old machine, old memory or emptied anchor gave a second receipt. With none, the same acts did: old memory in run 6, and an old machine in run 11. Those are [stated limits](../../docs/security.md#old-and-lost-disks).
The first form of `anchored-old-machine`, in runs 5 and 6, put back a *copy* of the witness. The validator took that for a reboot, so the act proved nothing about anchors. It now writes the old bytes into the same file.

## Not checked

A contest of the treasury's own account, a contested run of more than one transfer, two devices that sign different openings, a second process that runs on beside the first, `lantern recover --accept-loss`,
an S3 vault, and thawing in TypeScript. The acts that are known to stop the network, such as `reboot-all` with no anchors, were not played.
