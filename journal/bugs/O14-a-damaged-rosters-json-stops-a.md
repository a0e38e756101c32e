# O14: A damaged `rosters.json` stops a validator, and `roster fetch` cannot mend it

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. On a network that `8cf3c353` founded, a `rosters.json` that was cut short stopped every command, `roster fetch` too.

## The cause

The file is only a copy, and was read as if it were needed.

## The fix

A damaged one gets a warning, and counts as none. `roster fetch` replaces it.

## What it cost

Nothing.

## Tests

`damaged_rosters_keep_nobody_from_a_networks_genesis`.
