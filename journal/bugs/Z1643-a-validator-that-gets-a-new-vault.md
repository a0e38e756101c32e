# Z1643: A validator that gets a new vault folder at the upgrade takes it for unmounted, and stops voting

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

A model found it, while testing the fixes that followed `d4ce3c25`. This is its report, with that code's line numbers.

The changelog says "Let no more than `f` validators share one", so an operator gives a validator of 619b9194 a folder of its own at the upgrade's restart. The folder exists and is healthy. The validator copies nothing, logs the false "…has had parcels, and is not there", prunes nothing, and ends `full`.
If more than `f` do so and heed no alert, payments stop. The error's "make the folder" should cure it (not tried). The journal page of Z1094 admits this as a cost; the changelog and the guide do not.
- **Promise:** N34, N122; history.md ("A folder or a bucket must exist already"; "name another vault").
- **Older build:** d4ce3c25 does not have it.
- **Control:** the folder changes one restart later.
- **Cause:** `copier.rs`: a store with a bookmark and no `copied-to` "is taken to have copied to the vault in its settings". By reading, the same goes for a move from a bucket to a folder, and for a store whose old vault never worked or was taken out long ago.
- **The tester's idea for a fix:** the store cannot tell this from Z1094. So say in the changelog that a folder which is new at the upgrade needs `mkdir FOLDER/NETWORK_ID`, and give that case a true message.

**The fix.** That first start fails at once, names the folder to mount or to make, and changes nothing. Operators upgrade one at a time and wait for `voting`, so no two can meet it together, and nobody meets it hours later. Every later start finds `copied-to`, and runs whether or not its vault is there.

The validator cannot decide by itself. A store of `619b9194` names no vault, and a new folder and a bare mount point are both empty folders. To write there brings back Z1094, which lost receipts in silence.

**What it cost.** A validator cannot be upgraded while its vault's folder is away. If the folder hangs for 10 s, it starts as before.

**Its test.** `an_unmounted_vault_is_noticed_under_another_spelling_and_after_an_upgrade`.
