# Z1300: Among `3f + 3` with no anchors, rebooted validators wait for a dark one

> 2027-01-09, `619b9194`. Rank 2. **Open.**

## How it showed

A model found it, while it judged the tests that were replaced. In the simulator, six validators with one dark and two rebooted still waited after 120 s. So did nine, with three rebooted. By reading, `619b9194` let them rejoin.

## The cause

[Z765's fix](Z765-a-lost-disk-hides-a-copy.md) asks for one more peer. We argued that a payment needs that peer anyway, which is false when it is another doubter.

## The fix

None was tried. The fix of Z765 stays, since that bug gave a second vote. Anchors or `lantern trust` avoid the wait.

## What it cost

Nothing yet.

## Tests

No test is expected to fail. Those in `traps/doubts.rs` assert the wait.
