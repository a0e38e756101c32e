# Z7660: A draft that is bound while clocks are fast holds up every roster until that time

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**[A second reader](../runs/reading-the-changes-to-rosters-and-lives.md#closing-no-turn-beyond-the-clocks),** which is a model, accepted the fix. It is sound by itself, but lets the fork of Z5100 happen sooner.

**Found by** a model, as a developer, who looked for the twins of [Z5100](Z5100-one-liar-ends-all-rosters.md). It was shown in the simulator only.

**How it showed.** All clocks are a day fast, a quorum backs a draft, and the clocks are set before it commits. A liar can keep such a bond for later. No roster then opens, though all approve that draft.

**The cause.** A commitment is for its bond's turn, and none was signed or counted for a turn beyond the clock. Bonds are ranked by their turns, so no new one could replace it.

**The fix.** A commitment to the bond that a validator holds is signed and counted whatever its turn. The proof that rosters do not fork never used that limit. **It cost** nothing.

**The test** is `a_draft_that_was_bound_on_fast_clocks_opens_once_they_are_set`, in `sim/tests/traps/rosters.rs`.
