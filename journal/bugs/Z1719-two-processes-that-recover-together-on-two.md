# Z1719: Two processes that recover together, on two primaries, keep each other from voting for over a minute, and neither says why

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. Two processes with one key and no store started together, on two primaries. In 5 starts of 19, both still said only `recovering` after 62 s.

## The cause

Each signed again whenever it was shown the other's tenure, and the lookout did nothing during a recovery.

## The fix

That exception is deleted. A process that recovers or doubts also asks one peer a second, and gives way to a rival that began while it ran. Each bid now needs [a fresh fence](Z1860-a-standby-keeps-a-stale-fence.md), so one of the two soon looks later.

## What it cost

A stray start stops a validator that recovers until that is restarted, as it stops one that votes.

## Tests

`of_two_that_recover_together_one_gives_way_before_either_votes` in `traps/rivals.rs`.
