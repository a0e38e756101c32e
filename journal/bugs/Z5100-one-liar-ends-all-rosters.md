# Z5100: Among four, a liar that reports a far turn once to a rebooted peer can stop every later roster

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model, as a tester.

**How it shows.** An honest validator with no anchor reboots, and asks its peers for a `LifeReport`. The liar sets `turn` to 2^64 − 1, once. The validator votes again, with `closed_until` at 18446744073709551615.

- The three honest operators approve a new key for the liar's seat. After four turns it has not opened.
- `lantern roster status` says "3 of 4 validators are ready… The next step comes within a checkpoint turn". That is false.
- It spreads with no further lie. A second validator that reboots takes the same turn from the first. The first takes it back on an empty disk. Then no roster opens, even if all four approve. The argument `cures` shows this.

Payments go on. It showed in 4 of 4 runs. With turn 0, the same three open a roster.

The guide says only that a fast clock can close turns "for a while". The alert `TurnClosed` says "It asks again by itself". That did not help, though the liar told no more lies.

**Cause, as read.** In `crates/safety/src/lives/admission.rs`, `adopt_life_report` takes `report.turn` on the sender's word. `lowest_turn_of` takes the `r`-th lowest. Among `3f + 1` only `2f` peers are honest, so with `f` liars that is always a liar's. `report_question` never asks a voter twice. `report_to_life` in `report.rs` passes the closed turn on. The simulator's trap has one liar among seven, where a count can do without it.

**What might mend it.** Count a reported turn as at most the present one, by the peer-limited clock and the skew. Or have it proved by a signed ballot of the asker's seat. Let `roster status` name a validator whose turn is closed.

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z5100_one_liar_ends_all_rosters.py), which is expected to show it.
