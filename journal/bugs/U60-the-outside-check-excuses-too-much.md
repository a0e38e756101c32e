# U60: The outside check excused more than was proved

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

## How it showed

A model listed it, as a tester of `619b9194`. It was found by reading.

## The cause

[J21](J21-split-vote-read.md) proves that a read cannot count a withheld certificate if the votes could be split. The check excused every withheld transfer of a sender who ever signed twice, even in a later slot, or after the read.
So [V9](V9-late-rival.md) could have come back unseen. It also judged only one subscriber for false gaps.

## The fix

`P8/unsplit` is never excused. It lets a flagged read miss a transfer only if a rival for that slot, or an earlier undelivered one, was signed before the read ended.
Even then it does not, if every honest validator had voted for the winner and the Byzantine ones were dark. A liar that speaks can claim the rival, so the proof covers that case.

`D40/false-gap` judges every subscriber. One that may stay away is judged only if it was shown something in every 5 s of the last 20.

## What is left

The old excuse stands for a sender that has opened a lane, or for which the product signs, since the record may lack its rivals. J22's excuse is unchanged.
The check still [leaves some requests out](../../check/README.md#what-it-cannot-show), and no bug that was planted in the product has met these two checks.

## What it cost

Nothing.

## Tests

`check/excuses_test.go`. It shows that the older checks of reads pass three records that the new one refuses.
