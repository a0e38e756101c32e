# Scenarios, seeds and planted bugs after the fixes of rank 3

> 2027-01-02, `c8acadb`. **A record.** Some of the runs are of `fcfaaf3`.

These are release builds, on a machine of 32 cores that was also running the whole test suite, builds and the outside check. No run is left out. The runs among 100 validators are on [Z14's page](../bugs/Z14-late-among-a-hundred.md).

## Scenarios

Each ran unchanged on 14 cores, which it did not have to itself. Every payment was confirmed, and no run broke any of P1 to P10. **Two runs missed a scenario's limit of 1 s on the p99.**

| Scenario | Build | Payments: p99, slowest | Slowest read | Verdict |
|---|---|---|---|---|
| `every-fault` | `fcfaaf3` | 7.7, 9.7 s | 12.1 s | Passed |
| `starved-laggard` | `fcfaaf3` | 0.17, 0.42 s | | Passed; it caught up in 58 s |
| `freeze` | `fcfaaf3` | 8.3, 9.9 s | 12.5 s | Passed |
| `lopsided` | `fcfaaf3` | 0.06, 0.18 s | | Passed |
| `indebted` | `fcfaaf3` | 0.05, 0.08 s | 0.2 s | Passed |
| | `c8acadb` | 0.03, 0.15 s | 0.2 s | Passed |
| | `c8acadb` | 0.03, 0.12 s | 0.2 s | Passed |
| `worst-and-direct` | `fcfaaf3` | 0.34, 0.80 s | 1.9 s | Passed |
| | `c8acadb` | 3.3, 4.2 s | 4.4 s | **Failed** |
| | `c8acadb` | 0.38, 0.73 s | 2.8 s | Passed |
| `worst-and-direct-seven` | `fcfaaf3` | 1.07, 1.8 s | 1.9 s | **Failed** |
| | `c8acadb` | 0.17, 0.38 s | 1.1 s | Passed |
| | `c8acadb` | 0.17, 0.34 s | 1.0 s | Passed |
| | `c8acadb` | 0.18, 0.36 s | 1.0 s | Passed |

Those two scenarios keep a few cores nearly full, so other load on the same cores can explain the misses. A release build was running beside the second. But neither miss was traced, and [both scenarios have missed that limit before](../bugs/L3-attackers-take-the-processor.md).

## Seeds

On `c8acadb`, none of these had a violation.

| `lantern-lab sim` | Seeds | The longest time to come right |
|---|---|---|
| `--reboots` | 0 to 99,999 | 19.9 s |
| `--reboots --worst --sluggish` | 9,000 to 12,999 | 19.6 s |
| `--reboots --cramped` | 0 to 3,999 | 16.4 s |

The same day's double spends, [Z8](../bugs/Z8-a-feed-in-doubt.md) and Z9, were found with scripted cases, and 42,500 earlier seeds had missed them. So clean seeds are weak evidence about rare sequences of restores.

## Planted bugs

`scripts/test-planted-bugs --all` planted 60 on `c8acadb`, and **ended with a failure.** Each was caught by a seed or a test, but `endorsement-not-verified` names two tests, and only the first caught it.
The second is `forged_endorsements_stop_no_checkpoint`. By reading, its forger dates its endorsements at the end of time, and a validator now drops any that is dated in the future, signed or not. So that test no longer shows that signatures are checked.
The check itself was in place. That test stays, and the planted bug now names a new one, whose forger uses the present time. It fails with the bug planted, and passes without.
