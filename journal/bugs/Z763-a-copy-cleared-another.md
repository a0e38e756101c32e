# Z763: A second copy of a key cleared the first

> 2027-01-08, `31cf71dc`. **Fixed.**

## How it showed

At a second reading of [Z761](Z761-a-copy-that-joined-first.md)'s fix, and then in the simulator. One copy votes. A second begins to recover and restarts, so its next tenure clears its own last one, and every earlier fence with that.
Only a liar holds that tenure. The enrolled process is shown it, logs what it clears, and waits. After a restart the liar hides it, and the process votes beside the first copy.

## The fix

Only a tenure with an anchor passes on what it clears. That costs nothing: one with no anchor must itself be cleared, and is later.

## Tests

`a_second_copy_does_not_clear_the_first` in `traps/tenures.rs`, with a planted bug.
