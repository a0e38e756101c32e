# U25: a validator's key cannot be replaced

> 2027-01-09, `619b9194`. Rank 3. **Fixed,** by [rosters that give a seat a new key](../decisions/keys.md). The rest of this page is from before.

## How it showed

A model listed it, from the documents of `619b9194`. Stolen and lost keys add up towards `f`.

## The cause

The committee is fixed by the genesis.

## The fix

None. Replacing a key would be a new feature, and no promise offers it. The README says that keys cannot change.

## What it cost

Nothing.

## Tests

None.
