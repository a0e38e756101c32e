# Z1048: `QuorumAtRisk` counts peers that cannot vote

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Two of four were `recovering`, and payments had stopped. The alert was not even pending.

## The cause

It counted the peers that answer.

## The fix

Peers already tell each other their phases and clocks every 5 s. `lantern_validator_voting_peers` counts those that vote, and the alert uses that.

## What it cost

Nothing.

## Tests

`a_recovering_validator_gives_no_balances_is_no_voting_peer_and_is_remembered`, and a case in `alerts.test.yml`.
