# Building lineups

> 2027-01-10, `3c6e187c`. **Holds.**

[The design](lineups.md) has the rules and the build order, and this page uses its numbers. It says what is in the code, where that departs from the design, and what the simulator showed. [The switch](the-switch.md) is about real processes.

## What is built

| Rules | Where | Caught by |
|---|---|---|
| The count `r` (step 1) | `safety/src/evidence.rs` | [Z3602](../bugs/Z3602-five-validators.md) |
| 1, 2 and the jump of 6: a process's own life | `safety/src/lives/own.rs`, `witness.rs` | `traps/lives.rs` |
| 3 to 5: floors, and what passes them | `safety/src/lives/floors.rs`. `check_may_vote` takes the lineup, so no caller can forget it | `traps/lives.rs`, `traps/floors.rs` |
| 8 and 10: reports, and the closed turn | `safety/src/lives/report.rs` | The same |
| 7 and 9: lodging, and counts a, b and c | `safety/src/lives/admission.rs` | `safety/src/lives/tests.rs` |
| 6 and 14: the survey, and rivals | `validator-rules/src/lives/joining.rs` | `traps/lives.rs` |
| 11: the grace | `validator-rules/src/lives/lodging.rs` | `tests/claims.rs` |
| 12: making lineups | `core/src/claims.rs`, `validator-rules/src/lives/showing.rs`, `gateway-rules/src/lineups.rs`, `reads/renewal.rs` | The same |
| Both words | `safety/src/lives/own.rs`, `witness.rs`. `--alone` is `Testimony::Alone` | `traps/lives.rs` |
| Part 2 of the upgrade: opening version 2 by a roster | `safety/src/lives/switch.rs` | `traps/switching.rs` |
| 2, and part 3 of the upgrade: [keepers and names](keepers-and-names.md) | `safety/src/lives/keeper.rs`, `leaving.rs` | `traps/keepers.rs`, `traps/switching.rs` |
| 13: tallies of ballots | `validator-rules/src/roster/tallies.rs` | The same, and the seeds |

The new rules share five small changes of stage with the old ones, at the end of `recovery.rs`, and the adoption of a page of locks. They added three constants: the step, the jump and the lowest new life. Every wait follows from `skew_ms` and `delay_ms`.

## Where it departs from the design

The first five bear on safety. [A second reader](../runs/reading-the-lineups-code.md) has judged each.

| The design | The code | Why |
|---|---|---|
| The row is taken at admission | It is taken at the start, as today | A log that lacks the row's head is then lost, which is what that cure was for, and the third reading's late taking cannot happen. The price is today's: a stray start on a row that stands still costs the first process a recovery |
| `trust` stands in for an empty row, and keeps the life | A word never keeps a life | One rule fewer, and two trusted copies cannot share a life. It costs a grace |
| `Lock::issued` becomes a count | Each account's locks have the steady time of the first. A report lists the accounts locked by the time that the floor rose | The record keeps its bytes. A replayed or adopted lock has time zero |
| All lodging ends before any counted report is asked for | Peers are ordered by when they lodged. The first so many count together, if each was asked after the last of them | So a liar that lodges and never reports holds up no count c |
| A peer signs a ballot "if it would still sign" it | It signs again the last that it logged for that step, in this life and this process | Floors only rise, so that gives no more than signing under every lineup at once |
| Claims are pushed to every peer and gateway | A maker names its lineup to each validator every second, and is told the claims above it | It needs no state for a link, and no message must arrive. It takes a second of the grace, and 804 bytes a second on each link among 100 |
| Any process waits 30 s for another's claim | Only for one that is made after its start, and then for two graces, doubling | A start already outbids a life that votes. With the wait, 11 of 1,600 runs missed their 30 s. In the eight that we read, a process waited for a dead one's claim, mostly its own from before a second lost disk |
| A claim that is only shown raises no floor | A voter takes it as if it were lodged | A peer that was dark at count c never got the floor ([Z4300](../bugs/Z4300-a-word-leaves-the-last-life-open.md)) |
| A superseded process "waits" | It stops voting at once, and loads its store again | A replaced process must give no vote |
| A report from a future turn counts for all but ballots | A count's closed turn is the `r`-th lowest reported. While that is in the future, a voter goes on asking | It is the same rule, as one number |

## Liars who claim without pause

This is acceptance test 3, in the simulator, and so in simulated time. `f` liars never vote. Each gives every honest validator another claim four times a second, so no two have the same floors.
Validators are in four regions, up to 220 ms apart. The gateway is the real one's rules.

    cargo test --workspace --test claims -- --include-ignored --nocapture

| Among 100, 200 payments a second, in ms | Silent liars | Claiming liars |
|---|---|---|
| Payments, p50 and p99 | 158, 163 | 158, 163 |
| At a gateway that has just started | 835, 1,110 | 835, 1,107 |
| At one that learns of claims only by being refused | 233, 233 | 233, 599 |
| Reads | 276, 286 | 276, 286 |
| At a gateway that has just started | 272, 279 | 267, 343 |
| An abandoned transfer is finished | 735 | 737 |
| Checkpoints in 43 s, and a roster | 5, opens | 5, opens |

**Claims cost nothing that shows, so the design stands.** Among 13 it is the same, and CI runs that. With the grace removed, it fails.

**One criterion is missed, for another reason.** A new gateway's p99 is over a second with no claims at all. We first took that for a refused lineup, and then for a slow first batch. It is `wariness.rs`: for 10 s a new gateway has a quorum deny each slot's receipt
before it batches the transfer. So the test holds a new gateway to what it takes beside silent liars, plus a round trip.

**Not measured:** the full load, processor time, and real links. The simulator has no cost for verifying, and a liar's lodging of 100 claims costs a peer 100 signatures.

**Reports.** Among seven at 1,000 payments a second, with over 50 locks in flight at each peer, a recovery was sent no lock. So a report is its floors, 74 bytes for each seat that has left life 0, and the latest roster.
A lost disk votes again 9 to 11 s after its start. A reboot of all four takes under 4 s, with no operator.

## What a payment costs

`1ae1ef63` founds its networks in version 1, and `b30529a7` in version 2. The later one also has thinned proofs, private snapshots and [new rules for gateways](overload.md), so this measures them all together.
Each had three runs, in turn, on a 32-core AMD EPYC sandbox with no IFMA, whose host was shared. Every payment of the load was confirmed, and no promise broke.

    CARGO_PROFILE_RELEASE_LTO=off cargo build --release --locked -p lantern-cli -p lantern-lab
    A: lantern-lab solo --committee 100 --wallets 1000000 --rate 50000 --seconds 15 --cores 8 --seed 1 --out a --json
    B: lantern-lab bench --validators 16 --wan --faulty 5:dark --wallets 200000 --rate 5000 --seconds 20 --sdk-wallets 50 --seed 1 --out b --json

| Case | Figure | Before | After |
|---|---|---|---|
| A. One validator of 100 | Its µs a transfer | 61.5; 49.7; 51.1 | 61.4; 49.3; 53.5 |
| | Of that, in its rules | 4.08; 2.83; 2.97 | **4.28; 2.96; 3.33** |
| | A bare signature check meanwhile, µs | 25.4; 23.2; 22.6 | 24.4; 20.1; 22.4 |
| | Until its vote, p50, ms | 26.7; 22.6; 22.8 | 28.0; 22.6; 23.3 |
| | p99, ms | 50.2; 40.5; 41.0 | **74.8**; 40.5; 41.5 |
| | Disk, MiB | 217; 216; 216 | 217; 216; 216 |
| | Processor time that the host stole, % | 2.0; 0.0; 0.1 | 3.1; 0.1; 0.1 |
| B. Four regions, calm | Confirmed, p50, ms | (303); 248; 246 | 242; 240; 244 |
| | p99, ms | (447); 307; 315 | 307; 311; 303 |
| | A tap, p50, ms | (836); 639; 639 | 606; 614; 623 |
| | p99, of about 140 taps, ms | (1,008); 713; 713 | 661; **721; 729** |
| | A validator's µs a transfer | (116); 111; 111 | 112; 105; 109 |
| | Of that, in its rules | (15.5); 13.8; 14.6 | 14.9; 13.8; 14.7 |
| | A gateway's µs a payment | (265); 262; 269 | 264; 245; 259 |
| | Bytes a transfer on a validator's links | (136); 146; 147 | 147; 147; 147 |
| | Processor time that the host stole, % | (42.4); 13.2; 8.0 | 0.6; 3.7; 6.2 |

The run in brackets does not count: the emulator was `overloaded`, with 32% of its packets late.

**No added cost shows in a whole process, or in a payment's time.** In A the median rose by 5%, but one build's runs differ by 24%, so a cost of that size could hide. B's slightly better figures are no gain, since the host stole more from the old build's runs.

**The rules' thread may cost more.** In A it did in all three pairs, by 5%, 5% and 12%, or 0.1 to 0.4 µs. The ranges overlap, and B shows nothing. More cores cannot speed that thread up, so measure it again on a steady machine.

**Not measured:** no run held a checkpoint, or was long enough to need a private snapshot, and nobody lied or recovered. So this is what those features cost while they are idle.

## Seeds

Seeds and traps found their networks in version 2. `FENCES=1` founds them in version 1, and `UPGRADE=1` then opens version 2 in mid-run, also during a recovery or a reboot of all.
Some worlds keep a lock's holders apart while another loses its disk. Before that, a new life that adopted no locks failed none of 600 seeds. It now fails 5, and floors that refuse nothing fail 15.

| World, 700 seeds each | Failed |
|---|---|
| Reboots | None |
| Reboots, anchors and rosters | None |
| Reboots, anchors and takeovers | One: [Z4100](../bugs/Z4100-a-break-outlasts-a-rivals-claim.md) |
| An upgrade, with reboots | None |
| An upgrade, with anchors and takeovers | None |
| An upgrade, with lanes and full disks | None |

Hoarders beside full disks stop payments in both versions. In the one such seed that we read, their locks took up to 17 of a budget's 20 KB, as in [J4](../bugs/J4-cramped-seeds.md).

The seeds count a seat with twins among the `f`. So [`twins.rs`](../../crates/sim/tests/twins.rs) has honest twins vote at will, beside `f` liars, on wrong clocks, and with anchors that they drop or copy. In 400 seeds it certified 6,323 slots, none twice. Of CI's 60, 29 fail if no locks are adopted, and one if a life may change its keeper. It makes no reads.

**Running the old traps under version 2 found three more bugs,** which the traps that were written for it had missed.

- A replaced process counted a denial from a peer that had itself been replaced, or had lost its disk.
- A report from the wrong life was never asked for again, which stalled count b.
- The simulator's own watch missed ballots that left only inside a proof.

## Each flaw in the models is planted

This is acceptance test 1. The bugs are in [`planted-bugs.toml`](../../crates/sim/planted-bugs.toml), each with its trap.

| Flaw | Planted bug |
|---|---|
| `VotesInAnyLife` | `a-lineup-need-not-name-its-signer` |
| `IgnoresFloors`, `BallotsIgnoreFloors` | `floors-refuse-nothing`, `a-ballot-passes-no-floor` |
| `AdoptsNoLocks`, `AdoptsNoFloors` | `a-new-life-adopts-no-locks`, `a-new-life-adopts-no-floors` |
| `AdoptsNoBond`, `AdoptsNoTurn` | `a-new-life-forgets-a-bond`, `a-new-life-signs-in-a-closed-turn` |
| `CountsSupersededReports`, `AcceptsLowerClaims` | `a-superseded-report-counts`, `a-report-counts-for-a-lower-claim` |
| `OneReportFewer`, `CountsUnadmitted` | `a-new-life-needs-one-voter-fewer`, `a-new-life-counts-those-not-admitted` |
| `CountsOwnSeat` | `a-predecessor-answers-its-successor` |
| `NoNonce`, `JumpsTie` | `two-clones-pick-one-life`, `two-jumps-tie` |
| `BarriersIgnoreLineups` | `a-read-passes-no-floor` |
| `OneMayBeMissing`, `OneRound`, `NoOneMoment` | `one-peer-may-miss-a-reboot`, `a-doubt-takes-one-round`, `another-life-answers-the-second-round` |
| `WordCountsDoubters`, `TrustTellsNobody`, `WordIgnoresTwins` | `a-word-counts-doubters`, `a-word-tells-nobody`, `a-word-outlives-a-jump` |
| `LostCountsAsDoubter`, `CrashEndsLoss` | `a-lost-disk-counts-as-a-doubter`, `a-crash-ends-a-loss` |
| `NoJump`, `NewKeyIsNoJump` | `a-standby-only-steps`, `a-copy-only-steps`, `a-new-key-is-no-jump` |
| `OutPassesLaterKeys`, `VotesNameNoRoster` | `a-committee-never-closes`, `a-header-names-any-committee` |
| `ReportsOfAnyRoster`, `NewcomerNotAdmitted` | `reports-of-two-committees-add-up`, `a-new-key-adopts-no-locks` |
| Of keepers | `a-life-changes-its-keeper`, `a-life-ignores-its-anchors-address` |
| Of names | `a-name-needs-no-denials`, `leaving-life-0-adopts-no-locks`, and it shares the count `r` |

The other flaws are stated limits, such as a false word, so there is no rule to remove.

## What is left

1. **Delete the old rules (step 9),** with every trap that is marked `in_version_1`.
2. No departure is in the model, and nor is `switch.rs`.
3. Measure claims at full load, with real processes.
