# E1: Two openings by one large account aborted every validator

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. An account with over 2⁶³ units opened lane 2 at a high base, and then lane 1 at a low one. All four validators aborted as they settled the second. Their locks were durable, so they certified it again after each restart, and aborted again.

## The cause

The ledger added the new middle row before it shrank the row that it was cut from. For that moment the sum of the account's closed rows counted the same money twice, in 64 bits.

## The fix

The lower row shrinks first, so the sum never exceeds the supply. A wider sum would have hidden the double count and kept it. No rule of voting or settling changes, and nothing stored does, so no bug was planted.

To look for twins, clippy listed the unchecked operators in the protocol, the safety crate, both sets of rules and the gateway, and a model read the list. Those on amounts are bounded by the supply, or are in 128 bits. Those on times were not: see [Z1120](Z1120-times-overflow.md). Casts and indexes were read only in the code of lanes, the ledger and settling.

## What it cost

Nothing.

## Tests

`crates/safety/src/lanes/extremes.rs`. One test starts on the disk that the abort left. The other takes 300 seeds of payments and openings at the edges of a supply of 2⁶⁴ − 1. It checks that a voter, a follower that gets them in any order, a replay and a checkpoint all have the same rows. Both aborted before the fix.
