# Reading the lineups' code

> 2027-01-10, `050c2d30`. **A record.**

The tester was a model that wrote none of it. It had 22 minutes, and used about half.

It attacked the changes to safety since `806db036`, with liars, twins and old disks. **It found nothing on real networks, and four flaws in version 2, of which two spend twice.**
*Run* means a test in [`traps/second_reading.rs`](../../crates/sim/tests/traps/second_reading.rs). All else was only read. No real process was run, and no new trace has a wrong clock.

## Finds

All four were run, among four: A, B, C and the liar L. Only the simulator runs version 2, so no user can meet them yet.

| Bug | Trace | Cause | State |
|---|---|---|---|
| Z4060, a double spend | A is anchored, in life 0. It restarts without its anchor, and certifies T with B and L. A clone from before that starts with the anchor, finds its head in the row, and certifies U with C and L | `judge_life` notices a change of anchor only after an admission. But a new network's founders stay in life 0. From any later life the same trace is safe (run) | [**Fixed**](../bugs/Z4060-a-life-with-two-histories.md) |
| Z4061, a false "not found" | A standby replaces A, unknown to A, and certifies T with B and L. A and C both answer `Unsettled` for that slot, and with L they are a quorum | `Request::Receipt` names no lineup and passes no floor, against rule 5. The gateway's count of denials was only read | [**Fixed**](../bugs/Z4061-denials-of-two-lineups.md) |
| Z4062, a double spend | A gets a true `trust`, claims, and is cut off before the claim leaves. A standby on a copy of its files is admitted, certifies T with B and L, and dies. A's claim then hides the standby's lower one. Count c admits A, which certifies U with C and L | Only an anchored start looks for a copy, so this one steps and does not jump. That is the model's `word_with_no_jump`. It showed in 16 of 40 seeds: each one in which A drew the longer step. A standby on an empty disk is safe (run) | [**Fixed**](../bugs/Z4060-a-life-with-two-histories.md) |
| Z4063, two bonds in a turn | A and B back a draft. A loses its disk, and inherits the turn. B's disk goes back, and both reboot. A is admitted by count b, and backs a rival in that turn with C and L | Count b overwrote the store's closed turn. Rule 10 allowed that, and the model does not. Two final rosters were not shown | **Fixed.** Only count a now lowers it |

In Z4060 and Z4062 the process that certifies T is cut off before a peer has a position from it. Otherwise that position would prove the other store old.

**Cures to try.** For Z4060, admit founders in a life above 0, with `was_anchored` set. Moving to another anchor needs more than that one bit. For Z4061, name a lineup in the question.
For Z4062, keep `home` for every store. `node/src/anchor.rs` also marks a copy as at home before the need to jump is logged, so a crash between the two should do the same with an anchor (read).

## What is live

| Change | Verdict |
|---|---|
| Reaching version 2 | **No way found.** Only tests call `allow_lineups`. A validator refuses every request about lives, and drops such replies, before either reaches an assertion. A gateway believes no claim. `roster` refuses such a draft, and no validator backs one that all four operators approve and a liar signs (run). A genesis edited to name version 2 gets no vote |
| The count `r` | Sound. Recoveries, doubts and tenures all count by `has_voters`. Consents still share `f + 1` with a successor's reporters, and no committee is too small for `r` peers. A validator that has not upgraded still counts `2f + 1` |
| Refusing a checkpoint | No honest one is refused, since a download and an attempt of our own exclude each other. It misses a fork that is ahead for every sender, as [Z2141](../bugs/Z2141-after-an-accepted-loss-one-store-from-before.md) says |
| Denying by locks | No false denial found for plain transfers. Openings were not followed through. A caller on wire 5 is still told `Unsettled` for an undecided slot |

## The departures

They are in the order of [their table](../decisions/building-lineups.md#where-it-departs-from-the-design). These verdicts are by reading, and none is in the model.

| Departure | Verdict |
|---|---|
| The row is taken at the start | Sound. The doubt is logged with the claim of the row, and the displaced store is then lost. Z4060 and Z4062 do not come from it |
| A word never keeps a life | Sound once the store's log has version 2. On an older log, `trust` still keeps life 0 |
| Locks have the steady time of the first | Sound. That time errs only early, and replay and adoption make it zero |
| Peers count in the order that they lodged | Sound, as far as the design's sketch is. Every counted report is asked for after all of that prefix had lodged, and comes from the same life |
| A peer signs its last logged ballot again | Sound. Floors only rise, the report's turn covers that ballot, and a new life forgets it |
| Makers ask for claims | Bears only on liveness |
| It waits only for a later claim | Bears only on liveness |
| A superseded process stops at once | Stricter than the design |
| The closed turn is the `r`-th lowest | Sound for count a. **Unsound for count b,** until the fix of Z4063 |

**`switch.rs` is sound if each seat has one process.** Any `r` reporters include an honest one that voted to open, so a recovery that begins after that cannot end by fences.
It adds nothing for a seat's old copies, and peers stop checking tenures at the switch. So a process that version 1 had shut out is then stopped only by a signed position. Nothing enforces "end them before step 2".
