# A4: `/accounts` gives the genesis balances, with status 200, while a validator recovers

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. A validator that had shown a payee's balance came back with an empty disk. While it recovered, `/accounts` gave the genesis.

## The cause

That page was refused only while the ledger loaded.

## The fix

It answers 503 while the validator recovers or doubts its disk, and a list that is under way then is broken off.

## What it cost

A validator that has rebooted with no anchor shows no balances until it has heard from its peers, or its operator has run `lantern trust`.

## Tests

`a_recovering_validator_gives_no_balances_is_no_voting_peer_and_is_remembered`.
