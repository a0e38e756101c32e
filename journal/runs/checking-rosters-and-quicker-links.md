# The outside check, with rosters and quicker links

> 2027-01-08, `f5c17e28`. **A record.**

A model that wrote none of the product listed [the new promises](../../check/promises.md), gave [the outside check](../../check/README.md) three more acts, and ran it.
It read the Rust to trace failures, to judge tests, and for what `lantern roster status --json` prints.

**Of five whole timetables, three passed and two failed.** Both failures were of `1b4869da`. The three runs of `f5c17e28` passed, but did not include the two seeds that had failed.
No run spent money twice, or lost a payment. No check was found unable to fail.

Every run is here, but for three starts that were given a wrong path and began no node. Up to three ran at once, on a 32-core machine whose load average was 20 to 190. The check counted no stall.
These are debug builds, but for `f2658f26`. All excused `P8/undecided` ([J21](../bugs/J21-split-vote-read.md)) and `P3/signed-twice-after-loss` ([J22](../bugs/J22-second-signature.md)), which "Excused" counts.

| Run | Commit | Flags | Seconds | Certified | Excused | Broken, and how often |
|---|---|---|---|---|---|---|
| 1 | `1b4869da` | `-seed 202 -anchor` | 345 | 60,879 | 324 and 7 | Passed |
| 2 | `1b4869da` | `-seed 301` | 365 | 134,069 | 426 and 9 | `D40/false-gap` 1 |
| 3 | `1b4869da` | `-seed 302 -faulty worst` | 309 | 131,876 | 370 and 0 | `D5/stuck` 1 |
| 4 | `1b4869da` | `-seed 303 -faulty dark -acts hung-gateway,roster-move,kill` | 59 | 12,923 | 80 and 0 | Passed |
| 5 | `f2658f26` | `-seed 304 -faulty dark -acts hung-gateway`, a control | 34 | 4,447 | 58 and 0 | `D122/left-late` 2 |
| 6 | `1b4869da` | `-seed 305 -faulty dark -budget-mib 64 -acts flicker` | 135 | 11,222 | 72 and 0 | `D5/stuck` 8 |
| 7 | `f2658f26` | `-seed 305 -faulty dark -budget-mib 64 -acts flicker` | 133 | 12,013 | 75 and 0 | `D5/stuck` 6 |
| 8 | `1b4869da` | `-seed 306 -faulty worst -acts roster-move,hung-gateway,roster-move,blackout` | 186 | 46,466 | 356 and 0 | Passed |
| 9 | `1b4869da` | A replay of run 2 | 81 | 21,293 | 66 and 4 | Nothing |
| 10 | `1b4869da` | A replay of run 2 | 91 | 20,497 | 52 and 4 | Nothing |
| 11 | `1b4869da` | A replay of run 2 | 89 | 19,992 | 44 and 4 | Nothing |
| 12 | `1b4869da` | A replay of run 2 | 88 | 20,164 | 56 and 4 | `D40/false-gap` 1 |
| 13 | `f2658f26` | A replay of run 2 | 82 | 20,572 | 68 and 4 | Nothing |
| 14 | `f2658f26` | A replay of run 2 | 83 | 20,106 | 70 and 4 | Nothing |
| 15 | `f2658f26` | A replay of run 2 | 83 | 18,886 | 66 and 4 | Nothing |
| 16 | `1b4869da` | A replay of run 2 | 83 | 20,331 | 72 and 4 | Nothing |
| 17 | `1b4869da` | A replay of run 2 | 84 | 20,726 | 59 and 4 | Nothing |
| 18 | `1b4869da` | A replay of run 2 | 84 | 19,740 | 66 and 4 | Nothing |
| 19 | `f5c17e28` | `-seed 201` | 333 | 147,919 | 336 and 9 | Passed |
| 20 | `f5c17e28` | `-seed 307 -anchor` | 300 | 83,626 | 259 and 5 | Passed |
| 21 | `f5c17e28` | `-seed 308 -faulty dark -acts hung-gateway,roster-move,kill` | 54 | 14,301 | 82 and 0 | Passed |

A replay plays only the first seven acts, with a copy of the check that prints each cursor. Those were made to bring the failure back. They leave checks untested, so none counts as a pass.

## A false gap, in run 2

About 6 s after a reboot of all had ended, and during a flood, all four subscribers were told of a gap within one second. None had missed a payment.

The first guess was [K11](../bugs/K11-a-false-gap.md), in which validators prune what a subscriber has not read. Run 12 spoke against that. Until 1.3 s before its gap, the cursor was still moving in six feeds of seven, and the last checkpoint was 4 s old.
So what was lost was too new to have been pruned.

A [seal](../decisions/the-gate.md) also makes a validator report a gap. Runs 16 to 18 printed the validators' counts of those. In run 17 three honest validators made seals during that same flood, though no gap followed.
**So seals are the likely cause, and that was not proved.** They have since been [switched off](../incidents/attacking-the-gate.md). K11 stays open: in run 13, which has no seals, a subscriber that the check does not judge was told of a gap too.

## A transfer that stayed unfinished, in run 3

It took 30.4 s, against a limit of 30. Runs 6 and 7 show the likely cause on purpose, on both builds. It is [Z570](../bugs/Z570-retries-miss-a-short-quorum.md), which is open, so this seed can fail again.

## The new acts

| The wallet turned to another gateway after | Runs 4, 8 and 21, ms | `f2658f26`, ms |
|---|---|---|
| A pause | 305, 307, 305 | 5,000 |
| A cut from the validators | 401, 495, 400 | 4,998 |

The limit of 2 s was chosen before the first run. Four rosters moved a validator, and none opened too soon. `roster-move` has no control on a broken build: its checks are shown able to fail only on a spoilt record.

## Not checked

Of the 19 new promises, three have an act, and two are met in part. The check plays no lossy link, so **no datagram is exercised.** Nor is a write-off, a roster that raises the version, or a restored anchor after a takeover.
No whole timetable was played with `dark` or `fickle`, and none with `worst` on `f5c17e28`. Seed 202 once failed on [Z12](../bugs/Z12-leeway-beyond-the-budget.md). Its pass here had the gate, and Z12 is open without that.
