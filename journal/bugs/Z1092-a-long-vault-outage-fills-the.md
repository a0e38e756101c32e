# Z1092: A long vault outage fills the file system; the validator exits, and never starts again, even with the vault back

> 2027-01-09, `619b9194`. Rank 1. **Open.**

A model found it, while testing the fixes that followed `619b9194`. This is its report, with that code's line numbers.

**New; 619b9194 does not have it.** Breaks D27, R1, operating's "Its disk budget never ends the process", and history's "resumes by itself once the vault has caught up".
One validator of four has a vault, which goes away. Its file system is a quarter larger than its budget (the guide asks for a seventh). The others go on paying. It settles beyond its budget, and then goes on appending until 0 bytes are free. It exits with `the disk is full at log/bookmark.draft`.
With the vault back, each start exits in the same way. The guide says to free space and delete nothing in the store, but the volume holds nothing else.
Seen with budgets of 1, 2 and 8 MiB, and a checkpoint every 3 s. At a real size the last 1/32 of the disk would take far more checkpoints to fill; that was not measured. On a roomy file system, a budget of 1 MiB held 3.4 MiB after 30 s, and was growing.

Cause, by reading: `DiskBudget::judge` goes `OverBudget` once `Full` has lasted a turn. It logs "no checkpoint has come", though checkpoints come and are installed: they now free nothing. At `Full` against the file system, each install still appends records. And the copier must write a new bookmark, at the start and before it releases anything, so a full disk cannot be pruned.
Cure: do not go over budget for bytes that only the vault needs; bound what installs append; write the bookmark in place.
Script: `z1092_vault_outage_fills_the_file_system.py`.

One fix was tried, and failed: a full validator whose vault is behind built and fetched no checkpoint, and went over its budget only if the others needed it. That passed in the simulator, but the script still filled the disk, so it was left out. Why is not known.
K3's fix stays, since that bug lost receipts for good, and this loses nothing: the validator starts once its file system is enlarged, by its own message. [Its script](../../check/open-bugs/validators/z1092_vault_outage_fills_the_file_system.py) shows it.
