# The outside check on new seeds

> 2027-01-03, `15a0a121`. **A record.**

An independent model, who wrote none of the code, ran [the outside check](../../check/README.md) again against [the list of promises](../../check/promises.md). The check was unchanged since [its last runs](checking-every-promise-again.md#on-dce7b7c).
These are release builds, two runs at a time, each on five cores that were set aside for it. The rest of the machine was busy, but no run had a stall.

There were two series. The first comes first, and [the second](#after-the-last-fixes) is of the last fixes.

Every run is here, and none was repeated. **Of the 51 that were played in the first series, 43 passed and [eight failed](#the-failures). None found money spent twice, or a payment reversed.** They certified 2.7 million transfers.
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

Seeds 432 to 434 were the reviewing model's mistake. They name acts of an earlier copy of the check, which was not kept, so the check exited with 2.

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

This also has the change for [Z205](../bugs/Z205-a-link-that-closes-at-long-requests.md). **Later changes are only in [the second series](#after-the-last-fixes),** among them one to how a rebooted validator rejoins, and one to how a wallet looks for locks.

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

## After the last fixes

Another independent model made 48 more runs in the same way, with the same check and the same two excuses. Every run is here, and none was repeated.
**46 passed and [two failed](#the-two-failures). None found money spent twice, or a payment reversed.** They certified 1.9 million transfers. No run had a stall, no check was found unable to fail, and no node's log holds a panic.

Three small fixes to how a rebooted validator rejoins came meanwhile, so there are four builds. The seeds that are skipped were never started.
The acts that break [K3](../bugs/K3-every-indexer-is-down.md) and [K10](../bugs/K10-lost-disk-beside-f-silent.md), which are still known issues, were not played again. Nor were the other named acts that are not below.

### On `c5926e7`

| Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|
| `-seed 501` | 206 | 115,084 | 216 and 9 | Passed |
| `-seed 502 -faulty worst` | 225 | 127,149 | 216 and 0 | Passed |
| `-seed 503 -acts reboot-old-disk` | 72 | 3,377 | 56 and 1 | Passed |
| `-seed 504 -acts reboot,reboot-all` | 51 | 12,213 | 16 and 0 | Passed |
| `-seed 505 -faulty dark -turn-ms 10000 -lesser=false -acts fill,fill` | 55 | 69,355 | 46 and 0 | Passed |
| `-seed 506 -faulty fickle -acts fill,fill` | 39 | 71,238 | 46 and 0 | Passed |
| `-seed 507 -acts merchant-old-machine -faulty dark` | 17 | 3,799 | 34 and 0 | Passed |
| `-seed 508 -acts wallet-lost -faulty dark` | 12 | 3,708 | 12 and 0 | Passed |
| `-seed 509 -acts false-delivery,silent-gateways,replaying-gateway -faulty dark` | 29 | 9,899 | 52 and 0 | Passed |
| `-seed 510 -acts false-delivery,silent-gateways,replaying-gateway -faulty dark -typescript sdk/typescript` | 60 | 18,871 | 130 and 0 | Passed |
| `-seed 511 -acts old-disk-cut,old-disk-cut,old-disk-cut` | 36 | 14,285 | 36 and 2 | Passed |
| `-seed 512 -acts wipe-clock-behind,wipe-clock-behind,wipe-clock-behind` | 40 | 8,996 | 18 and 3 | Passed |
| `-seed 513 -acts old-disk-cut,old-disk-cut,old-disk-cut` | 35 | 8,644 | 18 and 3 | Passed |
| `-seed 514 -acts wipe-clock-behind,wipe-clock-behind,wipe-clock-behind` | 62 | 18,391 | 36 and 3 | Passed |
| `-seed 515 -acts old-disk-cut,old-disk-cut,old-disk-cut` | 40 | 8,630 | 48 and 3 | Passed |
| `-seed 516 -acts wipe-clock-behind,wipe-clock-behind,wipe-clock-behind` | 40 | 16,054 | 34 and 3 | Passed |
| `-seed 517 -acts old-disk-cut,old-disk-cut,old-disk-cut` | 35 | 8,289 | 40 and 3 | Passed |
| `-seed 518 -acts wipe-clock-behind,wipe-clock-behind,wipe-clock-behind` | 41 | 11,559 | 40 and 3 | Passed |
| `-seed 519 -acts old-disk-cut,old-disk-cut,old-disk-cut` | 35 | 7,042 | 28 and 3 | Passed |
| `-seed 520 -acts wipe-clock-behind,wipe-clock-behind,wipe-clock-behind` | 62 | 16,703 | 48 and 3 | Passed |
| `-seed 521 -faulty dark` | 207 | 129,743 | 232 and 0 | Passed |

### On `6248c10b`

This also has the fix for Z269.

| Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|
| `-seed 531 -faulty fickle` | 212 | 136,926 | 180 and 0 | Passed |
| `-seed 532 -acts reboot-old-disk` | 72 | 2,189 | 60 and 1 | Passed |
| `-seed 533 -acts reboot,reboot-all` | 47 | 8,369 | 24 and 0 | Passed |
| `-seed 534 -acts old-disk-cut,wipe-clock-behind` | 23 | 11,068 | 18 and 1 | Passed |
| `-seed 535 -acts babbling-gateway -faulty dark` | 15 | 4,332 | 22 and 0 | Passed |
| `-seed 536 -acts reboot-old-disk` | 71 | 2,548 | 52 and 1 | Passed |
| `-seed 537 -acts reboot,reboot-all` | 54 | 6,610 | 22 and 0 | Passed |
| `-seed 538 -faulty worst` | 211 | 131,980 | 216 and 0 | Passed |
| `-seed 539 -acts merchant-old-machine -faulty dark` | 14 | 3,205 | 20 and 0 | Passed |
| `-seed 540 -acts wallet-lost -faulty dark` | 11 | 2,347 | 16 and 0 | Passed |
| `-seed 541` | 231 | 115,253 | 190 and 9 | Passed |

### On `0e1e95c7`

This also has the fix for Z275. Seed 552 has the last change to the TypeScript SDK, for [Z267](../bugs/Z267-a-repeat-skips-an-earlier-lock.md).

| Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|
| `-seed 551` | 222 | 112,141 | 276 and 11 | `D27/over-budget` 3 |
| `-seed 552 -acts false-delivery,silent-gateways,replaying-gateway -faulty dark -typescript sdk/typescript` | 65 | 19,830 | 144 and 0 | Passed |
| `-seed 553 -acts reboot,reboot-all` | 51 | 7,977 | 24 and 0 | Passed |
| `-seed 554 -acts old-disk-cut,wipe-clock-behind` | 29 | 5,789 | 28 and 2 | `D40/false-gap` 1 |
| `-seed 555 -acts reboot-old-disk` | 71 | 2,664 | 62 and 1 | Passed |
| `-seed 556 -faulty worst` | 232 | 130,509 | 180 and 0 | Passed |
| `-seed 557 -faulty dark -lesser=false -budget-mib 64 -acts kill,pause,mesh,blackout` | 34 | 4,880 | 26 and 0 | Passed |
| `-seed 558 -faulty dark` | 205 | 141,350 | 260 and 0 | Passed |
| `-seed 559 -acts old-disk-cut,old-disk-cut,old-disk-cut` | 61 | 8,138 | 46 and 3 | Passed |
| `-seed 560 -acts wipe-clock-behind,wipe-clock-behind,wipe-clock-behind` | 41 | 10,602 | 28 and 3 | Passed |
| `-seed 561 -faulty fickle` | 217 | 136,035 | 134 and 0 | Passed |

### On `15a0a121`

This also has the fix for Z280, which was the last change to the nodes.

| Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|
| `-seed 571` | 235 | 116,636 | 222 and 10 | Passed |
| `-seed 572 -acts reboot,reboot-all` | 53 | 8,623 | 14 and 0 | Passed |
| `-seed 573 -acts old-disk-cut,wipe-clock-behind` | 28 | 4,554 | 20 and 2 | Passed |
| `-seed 574 -acts reboot-old-disk` | 72 | 2,232 | 67 and 1 | Passed |
| `-seed 575 -faulty worst` | 215 | 125,115 | 180 and 0 | Passed |

### The two failures

**Seed 551 is [Z12](../bugs/Z12-leeway-beyond-the-budget.md).** One store was 7% over its 4 MiB, in three samples. That validator had logged `settling beyond the budget` just before.

**Seed 554 is most likely what [K11](../bugs/K11-a-false-gap.md) leaves open.** At 13.8 s a subscriber was told of a gap, though it was shown 893 payments, as many as the indexers' followers were, and missed none.
One validator had been put back to an old disk at 5.5 s. During a flood, the subscriber was then shown nothing from 7.4 s to 9.8 s. At 9.5 s the other six, which had all filled their budgets, made a checkpoint and pruned. Another disk was wiped at 13.2 s.
So a quorum could each have lost an unread stretch. The record has no cursors, so those losses are inferred, and the gap came later after the pruning (4.3 s) than in the earlier case (0.9 s).
