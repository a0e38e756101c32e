# Z1716: After a trusted start on a fast clock, a later twin is adopted, and both sign rivals

> 2027-01-09, `d4ce3c25`. Rank 1. **Partly fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. A validator was trusted while its clock was an hour fast. A twin that began later then voted beside it.

## The cause

Every twin within that hour seemed earlier, and the operator's word was never spent, so each was adopted.

## The fix

A trusted start outranks the rival, only once, and tells every peer. A voter also tells any peer that lacks its tenure. So a rival that still runs finds that it has been replaced.

Deleting the rule was tried first. A validator that is trusted after booting the wrong disk then stalls, in both `a_copys_feed_does_not_stand…` traps.

The two can still both vote until one has asked a peer, which is what is left of [U2](U2-a-twin-goes-unnoticed.md). The model does not have this rule, and no tester has attacked it.

## What it cost

One of the two recovers again, or both. If that befalls more than `f` keys at once, they wait for their operators.

## Tests

`a_trusted_start_and_a_waiting_standby…` in `traps/rivals.rs`, which catches the planted bug `trust-adopts-a-standbys-tenure`. No test has a fast clock.

## What is left

A second model found this by reading. An unspent word never expires. So on a fast clock the first later twin is still passed over, even if it has voted. The word should end once the start has joined, and has heard its peers.
