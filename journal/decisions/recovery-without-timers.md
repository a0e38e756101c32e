# Recovery without timers

> 2027-01-08, `561629d`. **Holds,** but `m` is now zero: see [whose answer counts](whose-answer-counts.md).

## The problem

A validator that had rebooted waited 3 s for voters' reports, and then took the word of other doubters. An attacker who could hold up one honest voter for those seconds spent money twice with two old disks, at any size
([V1](../bugs/V1-old-disk.md)). Each attack on that deadline got a patch that moved it: for a pause, a fast clock, a full disk and a download. [Z262](../bugs/Z262-a-prompt-report-that-cannot-be-followed.md) was the fifth, and had none.
The deadline lived outside `safety`, and ten fields there and eleven in `rejoin.rs` implied the phase.

## The decision

**A count ends a doubt, and no wait does.** The count is in `roll.rs`. The phase is one enum, whose states own their data. Joining consumes a `Clearance`, and a report is adopted
with the `Question` that names its peer, fence and page.

A doubt ends with `2f + 1` voters' reports, or with `2f + 1` from voters and doubters if at most `m` peers are missing. That survives exactly `n − 2f − 1 − m` forgetful disks at once. At first they were counted over the whole doubt ([Z301](../bugs/Z301-disks-that-fail-in-turn.md)).
The model checks both sides of that bound for every `m` at 4, 5, 7, 8 and 10 validators. It was also run once at 11 and 13.

| `m`, among 100 | Disks survived | What stops a reboot of a third or more |
|---|---|---|
| 32, as the timer allowed | 1 | 33 dark |
| **16, which is `⌊(f − 1) / 2⌋`** | **17** | **17 dark** |
| 0 | 33 | One dark validator, or one liar |

It is a compromise, for validators with no anchor. Those with one never doubt.

## What else we tried, or turned down

| Option | Result |
|---|---|
| Excuse any peer that says that it recovers | Among seven, two old disks spend twice beside a needless `lantern recover`. So only a store that was empty or proved old is excused. |
| Excuse none | One lost disk deadlocks a reboot of all. |
| A new message for that excuse | Not needed. It is the refusal `NotKept`, where older builds say `NotReady`, and so are missing. |
| Excuse a log that its anchor calls old | Not done: it may be the anchor that went back. |
| Let a doubter report before peers have told the time | One liar fences it a day ahead, if its clock is a day fast for a second. |
| Let `trust_disk` join at once | One restored backup spends twice. It still gives peers 3 s, which can only add locks. |
| Let a voter lower a fence that is far ahead of its clock ([Z281](../bugs/Z281-all-reboot-on-a-fast-clock.md)) | Not built. Whoever could set two clocks back could undo any earlier recovery. |
| Accept a loss by joining at once | Not built. The recovery becomes a doubt instead, which still takes on all that the others have. |

**A wrong guess:** that the test of Z281 would show its fix. With no timer the validators join before their clocks are set, so they "vote", behind a fence that refuses every batch. The test now pays too.

## What it cost

With no anchors, reboots that leave fewer than `2f + 1` voters, beside more than `m` dark, wait for an operator. Among seven, that is two reboots beside one liar. One test demanded otherwise, and now has anchors.
Seed 5840 of a sweep with reboots stalled in just that way, so the simulator's operators now vouch in that case.

Seven real validators, with no anchors, were upgraded from `8cf3c353` one by one. Each figure is one run of a debug build on a busy machine, from the starts until all voted.

| What happened | Result |
|---|---|
| Four are new and three old, and all reboot | 16 s |
| The same, and a new one has lost its disk | 20 s |
| The same, but it is an old one that has lost it, and so cannot be excused | The new ones waited, until `lantern trust` |
| All are new, and all reboot | 14 s |
| Two reboot beside one dark | Both waited, until `lantern trust` on one |
