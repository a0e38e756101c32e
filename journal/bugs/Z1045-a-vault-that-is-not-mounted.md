# Z1045: Parcels were written under the mount point of a vault

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. The validator started before the volume was mounted. The mount then hid its parcels, and an indexer lacked about 1,600 transfers.

## The cause

It checked only that the folder was there, and a mount point always is.

## The fix

The store remembers the address of the vault that it has copied to. From then on, a folder without the network's own folder in it counts as away.

## What it cost

An operator who replaces the volume must make that folder, and the message says so. A store's very first parcel has no such check, so keep a bare mount point unwritable.

## Tests

`nothing_is_written_under_the_mount_point_of_a_vault_that_is_not_mounted`.
