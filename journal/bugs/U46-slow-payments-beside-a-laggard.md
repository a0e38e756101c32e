# U46: payments took over a second while a validator caught up

> 2027-01-09, `619b9194`. Rank 3. **Open.**

## How it showed

A model listed it, from the documents of `619b9194`. In `lantern-lab bench --validators 4 --wallets 40000000 --rate 150000 --seconds 800 --outage 600 --disk-budget-mib 10240`, the lagging validator caught up, and lost nothing. But the worst ten seconds had a p99 of 1,671 ms in one run, and 795 in another.

## The cause

It is not known. All four validators shared one machine and one disk.

## The fix

None was tried.

## What it cost

Nothing.

## Tests

That command, by hand. It takes a quiet machine for a quarter of an hour.
