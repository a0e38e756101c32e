# Z1049: `ValidatorRecovering` can miss a quick recovery

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A recovery of 7 s fell between two scrapes, and no alert fired.

## The cause

The gauge was 1 only during the recovery.

## The fix

`lantern_validator_recovery_time_seconds` says when the process last recovered, and the alert fires for 15 minutes from then.

## What it cost

Nothing.

## Tests

`a_recovering_validator_gives_no_balances_is_no_voting_peer_and_is_remembered`, and a case in `alerts.test.yml`.
