# O19: `lantern recover` succeeded when the volume was not mounted

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. The service had started at boot, and made a store on the bare mount point. `recover` marked that one, and not the restored one.

## The cause

A start must make a missing store, and `recover` took any store.

## The fix

It refuses a store that began empty and has never voted, since there it would change nothing.

The unit does not start until any volume that `/etc/fstab` names for the store is mounted.

A store that had finished its recovery there was still marked. We argued that it cannot be told from one that replaced a lost disk. A model that [checked that](../runs/checking-the-proofs.md) saw that this holds only because nothing outside the store names the volume.
So `lantern init` now names it in the key file, and no command runs while the store is under that path and nothing is mounted there.

## What it cost

A key from 0.2.0 needs the line added by hand, and a read-only key file gets only a warning. A bind mount from the same file system is not noticed.

## Tests

`recover_refuses_the_store_that_a_start_made_on_a_bare_mount_point` and `no_command_makes_or_marks_a_store_where_its_volume_is_not_mounted`.
