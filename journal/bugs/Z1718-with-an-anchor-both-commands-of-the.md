# Z1718: With an anchor, both commands of the guide's way out of Z1672 are refused

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. Beside a dark peer, an anchored validator gave way to a standby on a second primary, which never voted. `recover --accept-loss` then said "not in the middle of a recovery", and `trust --despite-loss` said "just start".

## The cause

Giving way logged `Suspect`, so that the next load would take the fence. A loss cannot be accepted after that record. And the log's tenure was still below the standby's.

## The fix

A process that ends logs no `Suspect`, since any start takes a new fence. A trusted start after an accepted loss signs a tenure, as [one with no anchor](Z1715-lantern-trust-adopts-the-tenure-of-a.md) does, once enough peers show no rival from after it gave way.

## What it cost

Nothing. A standby that takes another fence after the validator gave way is not covered by the word: the validator recovers, and the two commands must be given again.

## Tests

`an_anchored_process_that_gave_way_takes_its_operators_word_at_once` in `traps/rivals.rs`.
