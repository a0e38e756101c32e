# Building lineups

> 2027-01-10, `bed1bc99`. **Being built.**

[The design](lineups.md) has the rules and the build order, and this page uses its numbers. It says what is in the code, where that departs from the design, what was measured, and what is next.

**Only the simulator runs version 2.** It calls `Restore::allow_lineups`, and no process does. So real networks behave as before, but for the count `r`.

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
| 13: tallies of ballots | `validator-rules/src/roster/tallies.rs` | The same, and the seeds |

The planted bugs from `floors-refuse-nothing` on each remove one of those rules. Each was planted, and its test failed. Two were missed at first, and got better tests.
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

## Seeds

`LINEUPS=1` founds the simulator's worlds in version 2. The liar that lies in recoveries then also claims without pause, passes on every claim that it overhears, and gives empty reports as a voter.

| World | Seeds that passed |
|---|---|
| Plain | 1,990, and the one with 100 validators |
| Reboots, silent rollbacks and clock steps | 1,000 |
| Those and anchors | 500 |
| Those and quarrels over rosters | 400 |
| Anchors, with takeovers that are undone | 400 |
| The worst liars, full disks, sluggish validators, lanes, hoarders, listed gateways | 100 each |

CI runs 550 of them. No seed opens version 2 in mid-run.

**The seeds are blind to one rule.** With floors that refuse nothing, 18 of 600 fail. With a new life that adopts no locks, none of 600 does, probably since peers finish every lock within the grace. Only a trap catches that. A world that keeps a lock's holders apart is wanted.

Two seeds failed at first through the world, and not the rules. A liar that has claimed has ended its own life, so it cannot help in a truce until it is admitted again. It now counts among those that may need to recover, as twins do.

## What is next

1. **Z4060 to Z4062,** from [the second reading](../runs/reading-the-lineups-code.md). Two are double spends. No departure is in the model, and nor is `switch.rs`.
2. **The rest of step 5.** `--alone` does not yet undo `recover`, since the log does not say why a loss is only possible. The old traps still run only under version 1: `traps/lives.rs` has new ones for U2, U6, Z200, Z1672 and A6, and none for two primaries, old key files or Z281. A full disk's report has no trap.
3. **Processes (step 7).** None of this has run in one.
   - Make version 2 the newest, delete `allow_lineups`, and write store 7. Until then its two records may change.
   - A gateway believes claims only if its *genesis* has version 2. It must be told of the open roster, and fetch rosters at once when it is shown a claim. So no test yet has a gateway pay across the switch.
   - The gateway's requests for shares still name a date, and so the zero lineup. The first floor refuses them.
   - A maker that speaks wire 5 is refused with `Fenced`. It must be told to upgrade.
   - `trust --alone`, and `status` for the life and a closed turn. The driver's quarantine is then needless, and the anchor's commands still ask for tenures.
   - A validator in version 2 refuses a fence with `NotReady`, so an old recovery learns of the roster only at the next turn.
4. **Leaving life 0** is not built, and the third reading's pause beside silent liars is unsolved. Until a seat leaves, its old copies share its life.
5. **Keys (step 6).** Nothing here looks at a committee's number, since only 0 verifies. A report must name one, a new key must count as a jump, and a roster must raise a floor.
6. Measure claims at full load, with real processes.
