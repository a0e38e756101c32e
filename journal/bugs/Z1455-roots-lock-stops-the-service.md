# Z1455: Root's lock file kept the merchant service from starting

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** Root, with umask 027, looked at a shop's wallet just after an upgrade. The service then could not start.

**Cause.** That made the outbox's lock file, which only root could open.

**Fix.** A new lock file goes to the folder's owner. One that exists is never given away, since it could be a link.

**Cost.** None.

**Test.** `a_new_lock_belongs_to_the_owner_of_its_folder`, in [`lock.rs`](../../crates/client/src/wallet/outbox/lock.rs).
