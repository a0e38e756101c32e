# Z1094: Z1045 is back at the first start after the upgrade, or when `--config` is spelt another way

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `619b9194`. A validator started while its vault was not mounted, and wrote parcels under the mount point. A new indexer lacked 357 of 3,351 transfers.

## The cause

The only sign that it had copied before was the file `copied-to`, which was compared as text. A store of `619b9194` has none.

## The fix

The file holds the folder's canonical path. It is written, empty, with the first bookmark. So a store that has a bookmark and no such file counts as having copied. The file is now synced, since a power cut could have emptied it.

## What it cost

An operator who names a new folder in the same restart as the upgrade must make the network's folder in it, as the error says.

## Tests

`an_unmounted_vault_is_noticed_under_another_spelling_and_after_an_upgrade`.
