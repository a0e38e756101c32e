# Z1011: Ten seconds of fast clocks block every roster until the time that they showed

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Two operators had approved a draft when all clocks were a day fast for 10 s. It did not open once all four had, and `lantern roster status` called them ready.

## The cause

Every ballot had to be above the last. Peers also kept the ballots of that day, which shut out their signers' later ones.

## The fix

The proof needs a ballot to be above only those for rival drafts of the same roster, so that is now the rule. A peer replaces a ballot that its clock has yet to reach.

A change of draft must still wait. A liar may hold a bond for the first draft in the later turn, and to commit to a rival below that is the model's flaw `CommitsLate`, which forks. Such a validator now says that it does not vote, so `lantern roster status` names it.

## What it cost

One more record for each roster.

## Tests

`a_draft_that_was_backed_on_fast_clocks_opens_once_they_are_set` in `traps/rosters.rs`, a unit test with a planted bug in `roster/signed.rs`, and the model of rosters with the new rule.
