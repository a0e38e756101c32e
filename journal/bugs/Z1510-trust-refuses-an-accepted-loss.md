# Z1510: With no reboot, `lantern trust --despite-loss` was refused

> 2027-01-09, `1e3cee61`. Rank 3. **Fixed.**

## How it showed

A model found it, when it tried the way out of [Z1672](Z1672-a-stray-start-stops-payments.md) on real processes. Straight after `lantern recover --accept-loss`, the command said "just start". That start doubted its disk, and waited for a dark peer.

## The cause

`trust` overruled no witness that had seen the store. But after an accepted loss, such a witness does not end the doubt either. The simulator gives the word without that check.

## The fix

After an accepted loss, it refuses only if the witness shows that the store has gone back.

## What it cost

Nothing.

## Tests

`an_accepted_loss_can_be_trusted_with_no_reboot` in `cli/tests/anchor/operating.rs`.
