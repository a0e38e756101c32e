# Z1643: A validator that gets a new vault folder at the upgrade takes it for unmounted, and stops voting

> 2027-01-09, `d4ce3c25`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `d4ce3c25`. This is its report, with that code's line numbers.

The changelog says "Let no more than `f` validators share one", so an operator gives a validator of 619b9194 a folder of its own at the upgrade's restart. The folder exists and is healthy. The validator copies nothing, logs the false "…has had parcels, and is not there", prunes nothing, and ends `full`.
If more than `f` do so and heed no alert, payments stop. The error's "make the folder" should cure it (not tried). The journal page of Z1094 admits this as a cost; the changelog and the guide do not.
- **Promise:** N34, N122; history.md ("A folder or a bucket must exist already"; "name another vault").
- **Older build:** d4ce3c25 does not have it.
- **Control:** the folder changes one restart later.
- **Cause:** `copier.rs`: a store with a bookmark and no `copied-to` "is taken to have copied to the vault in its settings". By reading, the same goes for a move from a bucket to a folder, and for a store whose old vault never worked or was taken out long ago.
- **The tester's idea for a fix:** the store cannot tell this from Z1094. So say in the changelog that a folder which is new at the upgrade needs `mkdir FOLDER/NETWORK_ID`, and give that case a true message.

The error and the changelog now say to make that folder. The fix of Z1094, which caused this, stays: without it, receipts were lost in silence. [Its script](../../check/open-bugs/validators/z1643_new_vault_at_the_upgrade.py) shows it. CI does not play that.
