# J5: Liars' own wasted turns outlast the default disk budget

> 2027-01-02, `848d9f4`. **Fixed.**

## How it showed

By arithmetic, at 150,000 transfers a second and 40 million accounts, 10 GiB lasted for five wasted turns. With 33 liars of 100, six come in a row about once a day, and payments then pause. We did not run it.

## The cause

The default was the least budget that works with nobody faulty.

## The fix

The default is 17 GiB, of which a sixteenth is [leeway](Z12-leeway-beyond-the-budget.md). The rest lasts for thirteen. Fourteen in a row come less than once in ten years at the full load, and cost a pause of a turn or two. Only 64 GiB outlasts the longest possible run, of 66.
The lab keeps 10 GiB, so that its scenarios are no easier.

## What it cost

A validator fills up to 14 GiB of disk, and not 8.75.

## Tests

A unit test in `node/src/config.rs` does the arithmetic on the defaults.

## The independent attack

By reading only. The arithmetic holds, for 160 bytes of log for each transfer. It leaves out padded batches, which make the log grow faster, and liars that spoil honest turns too ([L2](L2-spoiled-turns.md)).
So the pause has become rare, and has not been removed. A validator whose settings name 10 GiB keeps the old odds.
