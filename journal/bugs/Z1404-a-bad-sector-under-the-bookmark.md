# Z1404: A bad sector under a vault's bookmark ended every start

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

Two models found it, as testers of `d4ce3c25`. The second called it Z1450. Each start exited with "the disk failed".

## The cause

Wrong bytes counted as a lost bookmark, and a failed read did not.

## The fix

Both do. An anchored store's `home` had the same fault, and now counts as a copy's, which has no test of its own.

## What it cost

Nothing.

## Tests

`a_bookmark_on_a_bad_sector_is_lost_and_can_be_set_again`.
