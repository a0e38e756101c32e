# Z6000: Founding again undoes every payment since a change of keys

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model that read the code. Two more showed it, as testers, one as Z5600.

**How it showed.** With a network folder that had no `rosters.json`, three whole stores gave 110.00 for 4,110.00. The command exited with 0, and said `complete`.

**The cause.** It took rosters only from the folder, and an unknown committee for a forgery. Refusals did not count against the result.

**The fix.** It learns the rosters from every log, and from any list of them among the sources. A proof of a committee that is still unknown is named, and makes the result incomplete. The guide destroys the old keys last. See [the decision](../decisions/founding-fails-closed.md).

**What it cost.** It was not timed apart from the other fixes, which together make a merge take about twice as long.

**Its test** is `the_rosters_are_learnt_from_the_sources_or_are_asked_for`, in [`cases.rs`](../../crates/remains/tests/remains/cases.rs).
