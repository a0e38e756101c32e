# Z4881: A validator outgrows its disk budget while its anchor is down

> 2027-01-10, `ac682283`. Rank 3. **Fixed.**

**Found by** [the outside check](../runs/checking-ac682283.md), with `-anchor` and seed 676798. It breaks D27. No answer was wrong, and payments went on.

## How it shows

An anchor was down for 8 s, during a burst. Its validator's store went 4.9% beyond a budget of 4 MiB, while its peers' took 3 MB. We first took that for [Z12](Z12-leeway-beyond-the-budget.md), since the log says `settling beyond the budget, to help make one`.
But no checkpoint needed this validator. So we kept an anchor down for 40 s:

    scripts/check-promises target/release/lantern -seed 676798 -anchor -acts anchor-killed -stretch 12 -lesser=false -excuse P8/undecided

The store grew steadily, to 214% of its budget. Within a second of the anchor's return, the validator took the others' checkpoint, and had room to vote again.

An earlier check [saw 1.5%](../runs/checking-anchors-and-thawing.md) while an anchor was down, and did not trace it. So this is probably not new in 0.3.0.

## The cause

This is inferred from its log and its status, and not from the code. While it waits for its anchor, it goes on settling, but no checkpoint takes effect: it logged one as made, and its status kept the one before.
It then believes that no checkpoint has come, and settles beyond its budget to help make one, which it cannot sign.

## What is not known

Where the growth ends: no run filled a file system. At 150,000 transfers a second the log grows by 2 TB a day, so a budget of 17 GiB would last about 13 minutes at most. That is arithmetic.

## The fix

The code bore the guess out: `turns_before_going_over`, in `validator-rules/src/budget.rs`, never asked whether the validator could sign. One whose anchor has confirmed no round for 1.5 s now stays full.

**The cost.** It has more to catch up once the anchor is back.

**The test** is `one_whose_anchor_is_down_keeps_within_its_budget`, in `sim/tests/traps/over_budget.rs`. Before the fix the store took 148,830 bytes of 60,133. With checkpoints of a tenth of the budget it passed even then, since a download paused the fetching.
