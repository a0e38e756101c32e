# Sharing the graces

> 2027-01-10, `6b8a55a2`. **Holds.**

## The problem

`scenarios/every-fault.toml` stalled for good on 0.3.0, in four runs of four. 0.2.0 passed it. A model traced it, as a tester.

Among ten, `r` is 7, and the liar never reports. So at most two honest validators can be out at once. The first recovery should take 10 s, and took 36. Later losses then overlapped it.

| Second of the load | 0.3.0 | With the tester's patch |
|---|---|---|
| Validator 3, wiped, claims. It is killed at 22 | 22 | 21 |
| It claims again | 26 to 31 | 25 |
| It votes | 54 | 35 |
| Validator 1, rolled back at 38, votes | Never | 52 to 53 |
| Validators 2 and 7, lost at 50 and 55, vote | Never | 63 to 64, and 69 |

Three lost stores and a liar are more than `f`, and [no safe rule ends that](../bugs/K10-lost-disk-beside-f-silent.md). The bug was that the network got there. The ledgers of the stalled run agreed, once its stores were restarted by hand.
Our first guess had been the new count of reports. That was wrong: among ten it is `2f + 1`, as before.

One grace of 8 s was served in turn where it could be shared: after a restart ([Z5400](../bugs/Z5400-a-restart-costs-a-second-grace.md)), by a peer that came back ([Z5401](../bugs/Z5401-a-returning-peer-begins-a-whole-grace.md)),
with no quorum to protect ([Z5403](../bugs/Z5403-a-grace-while-no-quorum-votes.md)), and after the catching up ([Z5404](../bugs/Z5404-the-grace-follows-the-catching-up.md)).

## The options

| Option | Outcome |
|---|---|
| Lower `r` | Unsafe |
| No grace at all just after a voter's return | It failed four traps, in `floors.rs` and `lives.rs` |
| A newer claim takes the older one's place, and its deadline | Not built. A liar's second claim would have no grace |
| A shorter grace | Not built. It is `skew_ms + 2 delay_ms`, and a trap demands that a liar stop no batch that took 7 s |
| Share the graces, in all four ways | Chosen. No rule in `crates/safety` changed, and no format |

We added one thing to the patch: a claim now leaves as soon as it is durable, and not at the next survey, up to 500 ms later.

## What stands in the way of 7 s

0.2.0 recovered in 7.2 s. With the default genesis the grace alone is 8 s, and a voter reports a second after its floor has risen, so that most of its locks have settled. That second has [since gone](../bugs/Z7691-a-recovery-is-slower-than-0.2.0s.md). Less than 8 s needs smaller bounds in the genesis, or a liar that can void slow batches.

Graces and gathered reports are still only in memory, so installing a checkpoint drops them.

## `every-fault`, unchanged

    taskset -c 0-11 lantern-lab scenario scenarios/every-fault.toml

| Build | Machine | Result | p99, in s | The slowest, against 16 s |
|---|---|---|---|---|
| `6aacaaf1` | 12 cores that builds and tests shared, at a load of over 100 | **Failed** P5 and both limits. It settled about 11,000 a second of 15,000. All four recoveries ended, and nine ledgers agreed | | 76 |
| `877b8392` | 12 of 32 idle cores, with no IFMA | Passed, three times of three | 8.3; 8.4; 8.7 | 12.6; 12.0; 13.1 |
| `6b8a55a2`, in turn with it | The same | **Passed too,** three times of three | 10.5; 8.5; 9.8 | 13.3; 12.3; 12.7 |

So an idle machine does not show the stall, and these runs show only that nothing got worse. The stall came on busy machines. That it is mended rests on the tester's runs of its patch, on the traps, and on the one starved run, in which every recovery ended.
The rule for claiming early has since become stricter, and about a second slower: see [Z7060](../bugs/Z7060-a-standby-claims-before-it-has-caught-up.md).

## `every-fault` in CI

[`sim/tests/every_fault.rs`](../../crates/sim/tests/every_fault.rs) reads the scenario's file, and plays its timetable against the real rules and the `worst` liar, with ten payments a second. The median took 175 ms and the slowest 8.1 s, against 1 and 16. It took 80 s of one busy core.
A damaged log is played as a declared loss, a starved validator as one with a queue, and a paused gateway as one that is cut off.

The real run measures the machine too. With [quicker reports](../bugs/Z7691-a-recovery-is-slower-than-0.2.0s.md), on ten cores at a load of 200, it **failed** P5 and both limits: the slowest payment took 60 s. All four recoveries ended, every payment was confirmed, and nine ledgers were compared. So it can run only where nothing else does, and CI does not run it.
