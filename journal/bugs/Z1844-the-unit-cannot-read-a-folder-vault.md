# Z1844: The indexer's unit cannot read a folder vault

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `8c27150a`. Under its unit, an indexer got "Permission denied" on a folder vault that was written as the validator's unit said.

## The cause

That unit prescribed `UMask=0027`, and the indexer's user is not in the validator's group.

## The fix

It prescribes `UMask=0022`, and so does the guide. A vault holds nothing secret, and the store and the witness are in folders with the mode 0700. Giving the indexer the validator's group could have let it read a key.

## What it cost

An operator must change the setting, and the modes of what is there already.

## Tests

The one marked Z1844, in `crates/cli/tests/validator/vaults.rs`, runs a validator with the unit's umask, and checks the vault's modes. It does not run systemd.
