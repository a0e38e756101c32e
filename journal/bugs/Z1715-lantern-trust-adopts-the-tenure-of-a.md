# Z1715: `lantern trust` adopts the tenure of a standby that still runs, and two receipts for one slot verify, with no liar

> 2027-01-09, `d4ce3c25`. Rank 1. **Partly fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. With no anchors, two of four validators rebooted, and their standbys waited to recover. After a truthful `lantern trust`, all six processes voted. Two receipts for one slot verified, with no liar.

## The cause

A trusted start signed the standby's very tenure. Both then owned it, so neither had a rival.

## The fix

A trusted start outranks the rival, only once, and tells every peer. A voter also tells any peer that lacks its tenure. So a rival that still runs finds that it has been replaced.

Deleting the rule was tried first. A validator that is trusted after booting the wrong disk then stalls, in both `a_copys_feed_does_not_stand…` traps.

The two can still both vote until one has asked a peer, which is what is left of [U2](U2-a-twin-goes-unnoticed.md). The model does not have this rule, and no tester has attacked it.

## What it cost

One of the two recovers again, or both. If that befalls more than `f` keys at once, they wait for their operators.

## Tests

`a_trusted_start_and_a_waiting_standby…` in `traps/rivals.rs`, which catches the planted bug `trust-adopts-a-standbys-tenure`. No test has a fast clock.

## What is left

A second model found these by reading. None has a test.

- Two trusted copies that pass over one rival sign the same tenure, and both vote.
- A standby with an older fence may sign the same `since` as the trusted start. `later_rival` does not see such a tie, and should.
- If the wrong disk was booted twice, the word may be spent on the lesser tenure. The validator then recovers. That is new with this fix.
