# The outside check, with lost packets and an upgrade

> 2027-01-08, `995ceb6b`. **A record.**

A model that wrote none of the product gave the outside check [lossy links](../../check/README.md#lossy-links) and [an upgrade from the real `8cf3c353`](../../check/README.md#an-upgrade), after which a roster switches on thawing.
`lossy`, `roster-move` and `hung-gateway` joined the default timetable. The verdicts here are model-labelled.

**No run spent money twice, or lost a payment, and every upgrade passed.** Run 6 failed by a known bug. Runs 3, 10, 11 and 16 failed after mistakes in the new acts.

Every run is here. All are of a release build of `995ceb6b`, up to five at once, on a 32-core machine whose load average was mostly 120 to 200.
They excused `P8/undecided` and `P3/signed-twice-after-loss`, which "Excused" counts. Up to run 16, TCP lost [up to three times the share that was asked for](#three-times-the-loss).

| Run | Seed | Flags | Seconds | Certified | Excused | Result |
|---|---|---|---|---|---|---|
| 1 | 600 | `-faulty fickle`, with the check as it was | 266 | 159,417 | 249 and 0 | Passed |
| 2 | 601 | `-anchor -faulty worst`, likewise | 138 | 18,974 | 119 and 0 | Passed |
| 3 | 602 | `-faulty dark -acts lossy`, on loopback addresses | 122 | 60,334 | 233 and 0 | **Failed:** `D124/mends` 2. The product looks for no losses there |
| 4 | 603 | `-faulty dark -acts lossy` | 35 | 6,768 | 50 and 0 | Passed |
| 5 | 604 | `-upgrade-from` | 277 | 109,485 | 386 and 1 | Passed |
| 6 | 605 | None | 394 | 152,388 | 443 and 10 | **Failed:** [`D27/over-budget`](#a-store-over-its-budget) 2 |
| 7 | 606 | `-loss 1` | 446 | 166,426 | 567 and 9 | Passed, with 2.9 million datagrams |
| 8 | 607 | `-upgrade-from -faulty dark` | 141 | 60,816 | | [A control](#each-check-can-fail), which failed as it should |
| 9 | 608 | `-upgrade-from -faulty dark -loss 1` | 320 | 115,196 | 530 and 1 | Passed |
| 10 | 609 | `-anchor -loss 1` | 446 | 86,618 | 458 and 6 | **Failed:** `P5/late` 36, and nine other checks of lateness |
| 11 | 610 | `-faulty worst -loss 2` | 520 | 152,568 | 681 and 0 | **Failed:** `P5/late` 39, and ten others of lateness |
| 12 | 611 | CI's first run | 39 | 5,221 | 38 and 0 | Passed |
| 13 | 612 | CI's second run | 29 | 6,450 | 54 and 0 | Passed |
| 14 | 613 | `-upgrade-from -faulty worst` | 452 | 136,387 | 646 and 1 | Passed |
| 15 | 614 | `-faulty fickle -loss 1 -acts surge,lossy` | 72 | 75,971 | 65 and 0 | Passed |
| 16 | 615 | `-faulty dark -loss 10 -lesser=false -acts calm,calm,calm -stretch 10` | | | | **Could not start:** `lantern merchant init` got no read in 60 s |
| 17 | 609 | As run 10, with the share mended | 426 | 99,847 | 536 and 7 | Passed |
| 18 | 610 | As run 11, likewise | 404 | 165,878 | 555 and 0 | Passed |
| 19 | 615 | As run 16, likewise | 176 | 21,479 | 332 and 0 | Passed. The slowest payment took 6.2 s |
| 20 | 616 | None | 446 | 150,030 | 582 and 10 | Passed |
| 21 | 617 | `-upgrade-from -loss 1` | 333 | 125,650 | 498 and 1 | Passed |
| 22 | 618 | `-faulty dark -acts false-delivery,merchant-snapshot` | 23 | 5,446 | 37 and 0 | Passed |

## A store over its budget

In run 6, a validator's disk had stalled, and then its clock was an hour slow. It logged that it was settling beyond its budget to help make a checkpoint.
Two samples, a second apart, found its store up to 3.1% over its 4 MiB. That is [Z12](../bugs/Z12-leeway-beyond-the-budget.md), which is open, and is not excused.

## Three times the loss

In runs 10 and 11, payments became late in the step that was meant to lose 10%, while every honest validator was needed. In run 10 they stopped for 40 s, until the step ended.
When the links moved off loopback, three of the check's rules came to match each TCP packet between a caller and its relay, and two between the relay and the validator. So those lost 27% and 19%, each way.
In run 16, `ss` showed 27% of all bytes sent again, windows of one to six packets and timeouts of up to 32 s on the fullest links. With one rule it showed 11%.

**This changed a fault test after it failed.** Another model has since [checked that](../replaced-tests.md#the-labs-load-in-an-overload-and-lossy-links). The steps now lose what they say, with the same limits.
A new step loses 30%, but counts as a cut, so at that rate the check is weaker than it was. Payments can stop on such links, and no document says how much loss they survive.
Run 19 shows 10% with seven validators and no delay. `-loss 27` should show the stop again.

## Each check can fail

All 140 were tested, and each noticed a spoilt record in every run that tested it. `D124/mends` also failed for real, in run 3.
Run 8 used a copy of the check that wiped one store at its upgrade, deleted another's witness, thawed an account where it should look for none, and never thawed the other two.
That broke `D168/store-opens` twice, `P2/vote-forgotten` once, `D121/too-soon` once and `D121/thaws` twice. The two receipts that it never delivered broke four checks of the ledgers and the indexers.
In run 5, `D168/store-opens` could see a recovery but not a doubt. None has met a bug planted in the product.

## The check's changes since `8cf3c353`

No limit was raised, and no check, act or promise's id was removed. Of the older promises, only D31 and D72 have other words, and both promise more.

| Change | Verdict |
|---|---|
| `9a8d13cc`, `2607165a`: after a thaw, a small id may be paid with `--not-paid-before` | **Weaker** than `thaw` first was, and admitted as W26. It now also demands that such an id is doubted. |
| The default timetable's `reboot-all-present` has no faulty validator, and `reboot-all` is expected to break P5 | **The product promises less** with no anchors, as [its limit](../../docs/design.md#the-limit-on-recovery) says. The old act is unchanged. |
| `29a92501`: `thaw` asks an honest validator until it answers | As strict. It only sets the contest up. |
| The last ledgers are asked for until they come, for up to 30 s | Fair. Every process has just restarted, and a missing ledger still fails. |
| Slots are settled by lane, and a thawed account's counters are sums | The same for any account with one lane. |
| `history` skips rows whose direction is `in` | The same for the payroll, which never pays itself. |
| The hostile gateway's pulse is always ready | Stricter. |

## The two excuses

**`P8/undecided` is justified, but was wider than [its limit](../../docs/design.md#the-limit-on-reads).** The limit is about a withheld receipt. The excuse also covered a flagged read that lacked an equivocator's transfer which had
settled in public, unless the check had itself delivered it. `P8/published` is new, and is not excused: a read must count what a feed or an indexer showed 30 s before. It has never broken.
The excuse still does not ask whether the votes were split.

**`P3/signed-twice-after-loss` is justified.** Its limit is that the first vote can never count. Each trap tries to make it count, and `P3/certified-twice` and `P10/voted-against-a-receipt` would then break.
It also comes after old and damaged disks. The design's page covers those, but the page on security names only a lost one.
