# Z1648: After a lost store, a validator wrote under an unmounted vault

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. A rebuilt machine started before its vault was mounted. The mount then hid about 600 receipts.

## The cause

The only sign that it had copied before was in the lost store.

## The fix

A store that began with a recovery needs the network's folder to be in the vault.

## What it cost

If a store is lost before its vault has had any parcel, the operator must make that folder, as the log says.

## Tests

`a_store_that_replaces_a_lost_one…` in `crates/cli/tests/validator/vaults.rs`.
