# Z1300: Among `3f + 3` with no anchors, rebooted validators wait for a dark one

> 2027-01-09, `619b9194`. Rank 2. **A limit.**

[Z3602](Z3602-five-validators.md) took this fix out again: a recovery among `3f + 3` needs `2f + 2` voters. The rest of this page is from before.

## How it showed

A model found it, while it judged the tests that were replaced. In the simulator, six validators with one dark and two rebooted still waited after 120 s.

## The cause

[Z765's fix](Z765-a-lost-disk-hides-a-copy.md) asks `n − f − 1` peers to keep a tenure, and counted only those with whole logs. So each doubter waited for the other.

## The fix

Evidence and keeping are counted apart. The `2f + 1` voters show what has happened. The further peer need only keep the tenure from now on, which one that doubts or recovers does.

The model first broke this, since it asked each peer only once: two disks were lost in turn. So it rests on the rule that all answers held at one moment, which the code already had.

It also holds only if the peer has no anchor. With one, a row could bring back its other disk with no recovery, as in [Z606](Z606-an-old-disk-acknowledges-an-enrolment.md). So two anchored validators that both forget still wait for a dark one, as on `619b9194`.

## What it cost

Nothing.

## Tests

`among_3f_plus_3_those_that_forget_together_do_not_wait_for_a_dark_one` in `traps/circles.rs`. It has a planted bug. The model of tenures has the new rule, and still hides no copy among six.
