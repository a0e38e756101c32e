# O19: `lantern recover` succeeded when the volume was not mounted

> 2027-01-09, `619b9194`. Rank 2. **Partly fixed.**

## How it showed

A model found it, as a tester of `619b9194`. The service had started at boot, and made a store on the bare mount point. `recover` marked that one, and not the restored one.

## The cause

A start must make a missing store, and `recover` took any store.

## The fix

It refuses a store that began empty and has never voted, since there it would change nothing.

The unit does not start until any volume that `/etc/fstab` names for the store is mounted.

If that store has finished its recovery, `recover` still marks it. It is then just like one that replaced a lost disk, and whose backup has been restored. The witness exposes the older store if it is mounted before the next reboot.

## What it cost

Nothing.

## Tests

`recover_refuses_the_store_that_a_start_made_on_a_bare_mount_point`. `recover_refuses_a_store_that_has_recovered_on_a_bare_mount_point` is expected to fail.
