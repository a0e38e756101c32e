# KN2: If two standbys start at once, a true `trust` can undo a takeover

> 2027-01-10, `6b8a55a2`. Rank 1. **Partly fixed.**

**[A second reader](../runs/reading-the-changes-to-rosters-and-lives.md#floors-and-successions),** which is a model, accepted the fix, with flaws, and found no new way to two receipts. It mends nothing until the standby and its peers run 0.4.0.

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

Two standbys start at once. A true `trust` then undoes the takeover once in 65,000 times, which can spend twice beside `f` liars. `docs/security.md` called that a limit, and linked no proof. [Building lineups](../decisions/building-lineups.md) has the jump that it comes from.

**The cause.** Two jumps can land within a step of each other. A peer keeps only the highest claim, so the higher standby never hears of the lower, and the lower one's next step then hides the higher from itself.

**The fix.** A floor remembers the one that it replaced, and a report shows that in place of the asker's own claim. If both standbys are admitted, an honest peer reported to the lower first. So the higher sees that it has landed within 2⁴⁰ of a rival, and jumps again.
The same report ends the word of a store whose step has passed a rival. A store that has jumped now jumps at every claim, so its own claims hide nothing. No format changed. A peer of 0.3.0 shows nothing, as before.

**The cost.** Two standbys that start at once take a second grace about once in 16 times.

**Tests.** `successions::a_jump_that_lands_just_above_a_rivals_is_made_again`, with a planted bug. In the model, `jumps_that_tie` holds with three lives, where `jumps_tie` breaks. It also held with four, and both rounds at once, which takes two minutes and is not in CI.

## What is left

A peer that loses its store inherits only the highest claim. So the tie can still be missed, if every honest peer that both standbys share does so between their two admissions. The lower one's word must then miss its rival too. `even_if_those_who_held_the_rivals_lose_their_stores` is expected to fail, and shows the first half.

| Option | Why not |
|---|---|
| Shorter steps, or longer jumps | A tie has the odds step / jump, and two clones share a life with the odds 1 / step. With 56 bits, one gains what the other loses |
| Reports that carry both floors of every seat | A list of claims has one for each seat, so 0.3.0 would refuse it |
| Count only peers that were admitted before our claim | Recoveries that overlap would each take a second grace, which is [Z5402](Z5402-two-losses-in-turn-end-a-network.md) again |
| No plain `trust` for a store that has ever jumped | After any recovery, `trust_disk` would do nothing |
