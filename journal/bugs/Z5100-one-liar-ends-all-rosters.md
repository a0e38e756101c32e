# Z5100: Among four, a liar that reports a far turn once to a rebooted peer can stop every later roster

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**[A second reader](../runs/reading-the-changes-to-rosters-and-lives.md#closing-no-turn-beyond-the-clocks),** which is a model, accepted the fix, with flaws. It made two drafts final with one clock set back beside one that was slow, and refused the argument that nothing else can mend this.

**Found by** a model, as a tester.

**How it shows.** An honest validator with no anchor reboots, and asks its peers for a `LifeReport`. The liar sets `turn` to 2^64 − 1, once. The validator votes again, with `closed_until` at 18446744073709551615.

- The three honest operators approve a new key for the liar's seat. After four turns it has not opened.
- `lantern roster status` says "3 of 4 validators are ready… The next step comes within a checkpoint turn". That is false.
- It spreads with no further lie. A second validator that reboots takes the same turn from the first. The first takes it back on an empty disk. Then no roster opens, even if all four approve. The argument `cures` shows this.

Payments go on. It showed in 4 of 4 runs. With turn 0, the same three open a roster.

The guide says only that a fast clock can close turns "for a while". The alert `TurnClosed` says "It asks again by itself". That did not help, though the liar told no more lies.

**Cause, as read.** In `crates/safety/src/lives/admission.rs`, `adopt_life_report` takes `report.turn` on the sender's word. `lowest_turn_of` takes the `r`-th lowest. Among `3f + 1` only `2f` peers are honest, so with `f` liars that is always a liar's. `report_question` never asks a voter twice. `report_to_life` in `report.rs` passes the closed turn on. The simulator's trap has one liar among seven, where a count can do without it.

**No count can mend it.** Let A be the new life, and let one of its three reporters name a far turn. If that one is honest, and A's former life signed there with it, A must not sign with the other two. If it is the liar, A must.
A sees the same in both cases. A signed ballot is no help, since a liar can sign its own, and can keep A's to itself. Only time tells them apart.

**The fix.** A turn stays closed only as far as clocks have got: `Safety::limit_closed_turn`. The bound is a time that all but `f` clocks have yet to pass, and 2Δ more. Only readings that were asked for after the admission count, and a clock that has not answered counts as endlessly late.
So liars cannot lower it, nor raise it once the honest have answered. It also applies to a turn that is already in the store, so a network that has this mends itself.

To cap the report by the validator's own clock, as the tester proposed, would have let one slow clock at a reboot reopen the turn. The rules' limited clock is no better, since it is only ever lowered.

**What it cost.** That rosters never fork now rests on clocks, in one case. It takes all of these: a liar that keeps a bond to itself, a lost or old disk, operators who change drafts, and `f + 1` honest clocks that were in a turn which the clocks of a quorum, liars included, are now over 2Δ behind.
The model's `AdoptsNoTurn` is that fork. `security.md` lists it.

**The tests** are in `sim/tests/traps/floors.rs`: `among_four_the_honest_can_replace_a_liar_that_reports_the_last_turn` and `slow_clocks_reopen_no_turn_that_a_former_life_has_signed_in`. Each has a planted bug.

**The other numbers** of rosters were read for the same fault:

| Number | Whose word | Why it does not last |
|---|---|---|
| A page's rank, and the roster's number in claims | A peer's | It only causes a question, which is repeated only while rosters come |
| A ballot's turn | A peer's | One beyond the clock is dropped, and it shuts out only its signer's |
| A bond's turn | A quorum's clocks | It did last: [Z7660](Z7660-a-bond-from-fast-clocks-never-opens.md) |
| The turn of its own ballot | Its clock, limited by its peers' | With over `f` fast clocks, it backs only that draft until that opens. Safety needs that |
| A floor in a report | The seat's own signature | A liar can use up only its own lives, and a new key begins above them |
| A survey's position | A peer's | It is given up once that feed ends short of it |
| A peer's clock | A peer's | Each answer replaces the last, and it takes `f + 1` |
