# The outside check on new seeds

> 2027-01-03, `f72f622`. **A record.**

An independent reviewer, who wrote none of the code, ran [the outside check](../../check/README.md) again against [the list of promises](../../docs/promise-list.md). The check was unchanged since [its last runs](checking-every-promise-again.md#on-dce7b7c).
These are release builds, two runs at a time, each on five cores that were set aside for it. The rest of the machine was busy, but no run had a stall.

Every run is here, and none was repeated. **Of the 51 that were played, 43 passed and [eight failed](#the-failures). None found money spent twice, or a payment reversed.** They certified 2.7 million transfers.
All excused `P8/undecided` and `P3/signed-twice-after-loss` ([J21](../bugs/J21-split-vote-read.md) and [J22](../bugs/J22-second-signature.md)), and "Excused" counts those two. No check was found unable to fail, and no node's log holds a panic.

## On `dce7b7c`

| Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|
| `-seed 401` | 231 | 116,166 | 275 and 9 | Passed |
| `-seed 402 -faulty worst` | 207 | 120,913 | 150 and 0 | Passed |
| `-seed 403` | 244 | 119,618 | 222 and 9 | Passed |
| `-seed 404 -faulty fickle` | 207 | 138,502 | 148 and 0 | Passed |
| `-seed 405 -faulty dark` | 189 | 129,875 | 214 and 0 | Passed |
| `-seed 406 -acts reboot,reboot-all` | 44 | 8,603 | 28 and 0 | Passed |
| `-seed 407 -acts old-disk-cut,old-disk-cut,old-disk-cut` | 36 | 8,302 | 30 and 3 | Passed |
| `-seed 408 -acts wipe-clock-behind,wipe-clock-behind,wipe-clock-behind` | 51 | 17,112 | 28 and 3 | Passed |
| `-seed 409 -acts reboot-old-disk` | 71 | 2,726 | 52 and 1 | Passed |
| `-seed 410 -acts merchant-old-machine -faulty dark` | 15 | 3,296 | 22 and 0 | Passed |
| `-seed 411 -faulty dark -turn-ms 10000 -lesser=false -acts fill,fill` | 58 | 69,571 | 66 and 0 | Passed |
| `-seed 412 -faulty fickle -acts fill,fill` | 42 | 68,776 | 26 and 0 | Passed |
| `-seed 413` | 232 | 111,293 | 298 and 9 | `D27/over-budget` 6 |
| `-seed 414 -acts wallet-lost -faulty dark` | 10 | 2,066 | 14 and 0 | Passed |
| `-seed 415 -acts rot -faulty dark` | 25 | 5,442 | 44 and 0 | Passed |
| `-seed 416 -acts calm -faulty dark` | 23 | 3,500 | 18 and 0 | Passed |
| `-seed 417 -acts lopsided -faulty dark` | 53 | 1,222 | 4 and 0 | Passed |
| `-seed 418 -acts padded -faulty dark` | 42 | 37,354 | 78 and 0 | Passed |
| `-seed 419 -acts download-interrupted -faulty dark` | 56 | 131,996 | 22 and 0 | Passed |
| `-seed 420 -acts dials -faulty dark` | 36 | 5,898 | 62 and 0 | Passed |
| `-seed 421 -acts silent-gateways -faulty dark` | 19 | 4,336 | 28 and 0 | Passed |
| `-seed 422 -acts replaying-gateway -faulty dark` | 21 | 4,617 | 34 and 0 | Passed |
| `-seed 423 -acts babbling-gateway -faulty dark` | 17 | 5,068 | 24 and 0 | Passed |
| `-seed 424 -acts false-delivery -faulty dark` | 9 | 1,480 | 10 and 0 | Passed |
| `-seed 425 -acts preflights -faulty dark` | 46 | 14,815 | 74 and 0 | Passed |
| `-seed 426 -acts bursts -faulty dark` | 48 | 15,495 | 100 and 0 | Passed |
| `-seed 427 -acts indexers-away -faulty dark` | 78 | 33,445 | 48 and 0 | `D48/after-restore` 1, `D71/held-once` 40,938, `D73/missed` 2,926, `D74/holes` 2 |
| `-seed 428 -acts hoard -faulty dark` | 52 | 11,688 | 38 and 0 | Passed |
| `-seed 429 -acts wipe-beside-faulty -faulty dark` | 123 | 1,639 | 0 and 0 | `D17/slow-read` 39, `D6/hung` 1, `P10/never-back` 1, `P5/late` 36 |
| `-seed 430 -acts reboot-beside-faulty -faulty dark` | 127 | 1,608 | 0 and 0 | `D17/slow-read` 64, `D6/hung` 1, `P10/never-back` 1, `P5/late` 38 |
| `-seed 431 -acts false-delivery,silent-gateways,replaying-gateway -faulty dark -typescript sdk/typescript` | 48 | 16,180 | 92 and 0 | Passed |
| `-seed 432 -acts wipe-then-peer -faulty dark` | | | | Not played: there is no such act |
| `-seed 433 -acts reboot-then-trust -faulty dark` | | | | Not played: there is no such act |
| `-seed 434 -acts hoard-then-raise -faulty dark` | | | | Not played: there is no such act |
| `-seed 435` | 222 | 114,304 | 216 and 9 | Passed |
| `-seed 436 -stretch 8 -acts reboot,old-disk-cut,wipe-clock-behind` | 126 | 36,983 | 164 and 2 | Passed |
| `-seed 437 -faulty worst` | 219 | 134,060 | 204 and 0 | Passed |
| `-seed 438` | 231 | 119,428 | 244 and 9 | Passed |
| `-seed 439 -faulty fickle` | 200 | 138,012 | 186 and 0 | `D27/over-budget` 2 |
| `-seed 440 -faulty dark` | 188 | 124,758 | 184 and 0 | `D20/expired-at-once` 1 |
| `-seed 451 -faulty dark -lesser=false -budget-mib 64 -acts kill,pause,mesh,blackout` | 35 | 5,066 | 28 and 0 | Passed |
| `-seed 452 -faulty dark -lesser=false -budget-mib 64 -acts kill,pause,mesh,blackout` | 28 | 4,152 | 22 and 0 | Passed |

Seeds 432 to 434 were the reviewer's mistake. They name acts of an earlier copy of the check, which was not kept, so the check exited with 2.

## On `5dae763`

This has later fixes to the merchant service, to restored wallets and to the gateway.

| Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|
| `-seed 461` | 240 | 115,742 | 240 and 10 | `D27/over-budget` 1 |
| `-seed 462 -faulty worst` | 220 | 129,673 | 246 and 0 | Passed |
| `-seed 463 -acts merchant-old-machine -faulty dark` | 14 | 3,300 | 22 and 0 | Passed |
| `-seed 464 -acts wallet-lost -faulty dark` | 12 | 2,087 | 18 and 0 | Passed |
| `-seed 465 -faulty dark -lesser=false -budget-mib 64 -acts kill,pause,mesh,blackout` | 32 | 4,695 | 30 and 0 | Passed |
| `-seed 466 -acts false-delivery,silent-gateways,replaying-gateway -faulty dark -typescript sdk/typescript` | 49 | 16,276 | 94 and 0 | Passed |
| `-seed 467 -acts reboot,reboot-all` | 47 | 7,217 | 26 and 0 | Passed |
| `-seed 468 -acts old-disk-cut,wipe-clock-behind` | 21 | 10,961 | 24 and 1 | Passed |
| `-seed 469` | 210 | 114,477 | 246 and 8 | Passed |
| `-seed 470 -faulty fickle` | 211 | 144,517 | 158 and 0 | `D27/over-budget` 2 |

## On `f72f622`

This also has the change for [Z205](../bugs/Z205-a-link-that-closes-at-long-requests.md). **Later changes are in none of these runs,** among them one to how a rebooted validator rejoins, and one to how a wallet looks for locks.

| Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|
| `-seed 481` | 230 | 116,946 | 217 and 9 | Passed |
| `-seed 482 -faulty worst` | 221 | 122,372 | 211 and 0 | Passed |

## The failures

| Seeds | What happened | The bug |
|---|---|---|
| 413, 439, 461, 470 | A store was over its 4 MiB, by at most 2%, 16%, 2% and 2%. Each time, that validator had logged `settling beyond the budget` in the 8 s before. | [Z12](../bugs/Z12-leeway-beyond-the-budget.md) |
| 427 | Both indexers lacked 20,469 receipts, and said so. A restored wallet answered `unsure`. | [K3](../bugs/K3-every-indexer-is-down.md) |
| 429, 430 | Payments and reads stopped. The harmed validator logged that it was recovering, or doubting, and waited for a quorum. A run that stops has no last reads, so most checks were not made. | [K10](../bugs/K10-lost-disk-beside-f-silent.md) |
| 440 | A resend was told `receipt_expired` 4.94 s after it was signed, where the check allows that only after 5 s. | Not settled: see below |

**Z12 failed four of the 17 runs of the whole timetable.** It had failed none of the eight that were made on `dce7b7c` before. Two of the four are of that same build.

**Seed 440 stands as a failure.** The payer had its receipt after 6 ms, and the indexers held the transfer. `fill` began 0.6 s later, and 12,687 transfers were signed in the 5 s before the answer.
All five honest validators were full, and then made a checkpoint about a second before the answer, after which their stores shrank. That is the pattern of [the false alarms that were watched](checking-every-promise-again.md#a-receipt-that-expires-within-five-seconds),
so we take it for one. But the pruning was not observed in this run. It is the first beside dark validators, so fickle ones are not needed.

`D20/expired-at-once` was left as it is. A rule as strict would have to know that this very receipt had been pruned, and the check cannot read a validator's log.
The short run that CI makes has budgets of 64 MiB and no `fill`. Seeds 451, 452 and 465 have its acts and budgets, and in them the rule met no `receipt_expired` of any age.
