# Z201: With checkpoints every few seconds, a rebooted validator may never vote

> 2027-01-03, `5dae763`. **Fixed.**

## How it showed

In the run of [Z200](Z200-power-cuts-in-quick-succession.md), checkpoints came every 4 s. Validator 0 started at second 41, installed five of them, and still doubted at 65, when it lost power again.
Its last start took 34 s to vote. In the simulator, with a checkpoint every 3 s, it still doubted after 30 s. Nothing was lost, and no answer was wrong, but meanwhile it counted as one of the `f`.

## The cause

A validator in doubt takes no part in checkpoints, so it downloads its peers' when its log grows large. If it lacks any transfer of one, it installs that and loads again. That forgets the fence of its doubt.
It takes a new one, and must wait 2Δ + W, which is 7 s by default, before it may ask for reports. If the next install comes sooner, it never asks.

Real processes showed a second way there. It gets no certificates from gateways, so it fetches each entry a moment late. If the state is small, even that lag makes it seem far enough behind to download.

## The fix

Only [when a download starts](../../crates/core/src/validator/checkpoint/install.rs) has changed, and no rule of doubt, fences or recovery.
A doubt gets 2Δ + W + 9 s from its load, and as long again from its fence. That is 16 s each by default. In that time a large log is no reason to download. Nor is being far behind, once it has fenced, since it had caught up by then.
It still downloads at once if its disk is nearly full, or if its peers have pruned what it needs.

After that time it downloads as before. So a doubt that cannot end still prunes its log.

## What it cost

- In a doubt, a download may start up to 32 s later, and the log grows meanwhile.
- A download that was put off may start just after the validator has joined, and stop its votes for one load.
- A doubt that outlasts that time can still be begun again by an install, which costs it another 7 s.

## Tests

All are in `crates/sim/tests/traps/reboots.rs`. `a_reboot_ends_though_checkpoints_come_every_few_seconds` was expected to fail, and passes with the same body.
`and_though_it_seems_far_behind_each` fails if only the large log is put off. `and_the_log_of_a_long_doubt_stays_bounded` fails without the time limit.

By hand, four real validators made a checkpoint every 2 s under load, on a busy machine. One was killed, and started again without its witness. The scenario of Z200 was not run again.

| Build | It voted after |
|---|---|
| `dce7b7c` | 19 s once. Twice it had not after 45 s, and 13 or 14 installs. |
| With only the large log put off | 17 s twice. Once it had not after 45 s, and 15 installs. |
| Fixed | 14 to 17 s, all six times |

The simulator ran 9,000 seeds with `--reboots`, 500 more with `--cramped` too, and 300 with `--worst --sluggish`. None had a violation.

## The independent attack

An independent reviewer found **one double spend that this fix made easier to reach:** [Z252](Z252-a-report-that-needs-a-checkpoint.md), which is now fixed. The download for a large log had happened to hide it.

- In the simulator, with seven validators and a checkpoint every 2 s, one, two, three or all were rebooted. They voted within 11 s. A disk that was full, or nearly, just after the fence made that 8.6 s for one. A pause there of 3, 8 or 20 s cost its own length, and under a second more than the 7.7 s of a plain reboot.
- Beside a liar that claims to have pruned, two that rebooted together took 23 s and one install.
- With four real processes, before the fix of Z252, a reboot of all took 17 s, and of two 16 s. One that was paused for 8 s just after its fence took 24 s, and the audit then passed. With that fix, each took within a second of the same.
- The first two tests fail with the fix taken out.
