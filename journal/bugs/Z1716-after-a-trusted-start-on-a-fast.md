# Z1716: After a trusted start on a fast clock, a later twin is adopted, and both sign rivals

> 2027-01-09, `d4ce3c25`. Rank 1. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. A validator was trusted while its clock was an hour fast. A twin that began later then voted beside it.

## The cause

Every twin within that hour seemed earlier, and the operator's word was never spent. A first fix spent it on one rival, which could still be a later twin that had voted.

## The fix

Joining uses the word up, [as it now takes a tenure](Z1715-lantern-trust-adopts-the-tenure-of-a.md). Until then the start dates itself by the time that its peers allow, and recovers for a rival that began later.

## What it cost

A trusted start on a slow clock may recover for an earlier rival.

## Tests

`a_trusted_start_on_a_fast_clock_passes_no_later_twin` in `traps/rivals.rs`, with a planted bug, and the model's flaw `WordLasts`.
