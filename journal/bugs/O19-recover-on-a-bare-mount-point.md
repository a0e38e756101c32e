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

## An argument that the rest is a limit

Take two machines. On the first, a store began empty on a bare mount point, recovered, and was stopped. On the second, a store began empty at the same path after a lost disk, recovered, and was stopped. A snapshot of that machine was taken, it voted again, and it was then put back to the snapshot.
The two now have the same store, witness and settings. On the second, `recover` must mark the store, with no peer in reach, or the validator may vote twice. So it must on the first.
That holds if nothing on the machine names the volume. If `/etc/fstab` does, the unit never makes that store.

## What it cost

Nothing.

## Tests

`recover_refuses_the_store_that_a_start_made_on_a_bare_mount_point`. `recover_refuses_a_store_that_has_recovered_on_a_bare_mount_point` is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the two machines are alike only because `lantern init` does not note, outside the store, that this was on a volume of its own.
