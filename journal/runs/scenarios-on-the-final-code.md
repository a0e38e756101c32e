# Scenarios, seeds and planted bugs on `dce7b7c`

> 2027-01-03, `dce7b7c`. **A record.** More fixes came later, and [some scenarios were played again](scenarios-after-the-last-fixes.md).

These are release builds, on one machine of 32 cores. Each scenario ran unchanged, and no run is left out. But for `split` and `twenty-validators`, each had some of the cores to itself while other work used the rest, and the disk.
[The outside check](checking-every-promise-again.md#on-dce7b7c) of this code has its own page.

**Four scenarios failed.** `power-cuts` broke the promise of a payment within 30 s. Three drained their backlogs more slowly than they allow. No run broke a promise of safety, and every payment below was confirmed.

## Scenarios

| Scenario | Cores | Payments | p99, slowest | Slowest read | Verdict |
|---|---|---|---|---|---|
| `third-size-one-machine` | 21 | 366,297 | 5.9, 10.1 s | 15.6 s | Passed; caught up in 31 s, and rebuilt in 40 s |
| `absence` | 22 | 151,500,000 | 0.17, 0.85 s | | Passed; caught up in 41 s, and rebuilt in 99 s |
| `twenty-validators` | 32 | 15,344,835 | 7.6, 12.4 s | 13.8 s | Passed |
| `split` | 32 | 6,929,705 | 9.3, 14.2 s | 15.2 s | Passed |
| `worst-and-shipped` | 22 | 2,375,992 | 8.5, 10.2 s | 13.7 s | Passed |
| `every-fault` | 12 | 1,837,293 | 8.1, 9.7 s | 12.4 s | Passed |
| `freeze` | 12 | 1,069,307 | 8.3, 10.0 s | 10.9 s | **Failed:** it drained at 89% of capacity, not 90% |
| `freeze-far-gateways` | 12 | 1,069,158 | 8.3, 9.7 s | 10.9 s | **Failed:** 78% |
| `partition` | 12 | 1,069,336 | 8.9, 11.2 s | 13.3 s | **Failed:** 88% |
| `starved` | 12 | 1,069,158 | 5.0, 7.1 s | 3.9 s | Passed |
| `starved-laggard` | 10 | 2,000,000 | 0.69, 1.8 s | | Passed; caught up in 58 s |
| `dead-gateway` | 12 | 990,001 | 0.17, 0.32 s | 0.7 s | Passed |
| `third-killed` | 12 | 989,888 | 0.13, 0.33 s | 0.6 s | Passed |
| `crashing-senders` | 12 | 180,305 | 0.03, 0.07 s | | Passed |
| `worst-and-direct` | 12 | 599,418 | 0.21, 0.50 s | 1.7 s | Passed |
| `worst-and-direct-seven` | 12 | 839,170 | 0.12, 0.26 s | 0.8 s | Passed |
| `spoiled-turns` | 4 | 2,640,000 | 0.03, 0.13 s | | Passed |
| `spoiled-turns-far` | 4 | 300,000 | 0.27, 0.57 s | 1.3 s | Passed |
| `lopsided` | 2 | 4,800 | 0.03, 0.07 s | | Passed |
| `indebted` | 10 | 14,000 | 0.04, 0.08 s | 0.2 s | Passed |

The slow drains are the open bug [J19](../bugs/J19-slow-drains.md).

These ran on slightly earlier builds. `9bf3a0d` and `f595b9b` lack the fixes of [Z163 and Z176](../bugs/README.md), which are a few lines each.

| Scenario | Build | Payments | p99, slowest | Slowest read | Verdict |
|---|---|---|---|---|---|
| `power-cuts` | `f595b9b` | 396,021 | 145, 148 s | 143 s | **Failed:** the open bug [Z200](../bugs/Z200-power-cuts-in-quick-succession.md), whose page has three more runs |
| `machine-faults` | `f595b9b` | 89,091 | 9.2, 11.3 s | 9.2 s | Passed |
| `third-size-one-machine` | `9bf3a0d` | 366,297 | 6.5, 10.7 s | 21.1 s | Passed |
| `upgrade-one-machine` | `8fbde3f` to `9bf3a0d` | 1,336,418 | 7.7, 9.6 s | 11.9 s | Passed, with the lab of `8fbde3f` |
| | `bbf38ff` to `9bf3a0d` | 1,336,418 | 6.9, 10.0 s | 12.0 s | Passed |
| `worst-and-shipped` | `bbf38ff` | 2,375,992 | 8.2, 9.8 s | 12.1 s | Passed |
| `worst-and-direct` | `bbf38ff` | 599,418 | 0.19, 0.47 s | 2.3 s | Passed |
| `worst-and-direct-seven` | `bbf38ff` | 839,170 | 0.08, 0.19 s | 1.3 s | Passed |

One more upgrade never began: today's lab writes a setting that `8fbde3f` does not know, so an upgrade from that build needs its own lab.

`withheld` was not run, nor any scenario that needs many machines, nor the attacks at three times their length.

## Seeds

`lantern-lab sim --reboots --seeds 0..100000` had no violation. The longest time to come right was 21.6 s.

That is weak evidence about rare sequences of restores. As many seeds were clean on `c8acadb`, which had the double spends [Z173, Z174 and Z176](../bugs/README.md). Scripted attacks found each of those, one after another.
So there may be more, most likely where several validators come back on old disks at once.

## Planted bugs

`scripts/test-planted-bugs --all` planted 63, and each was caught.
