# Z1094: Z1045 is back at the first start after the upgrade, or when `--config` is spelt another way

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, while testing the fixes that followed `619b9194`. This is its report, with that code's line numbers.

**619b9194 has it too** (Z1045). Breaks N123, and history's "Once a validator has copied to a folder, it counts that as away".
A store that has copied to its vault starts while that is not mounted. Parcels go under the mount point, `vault_failing` and `vault_missed` stay 0, and a new indexer lacks 357 of 3,351 transfers.
With `path`, the store is this build's, `vault` is relative, and the start gives `--config` a full path: 419 of 3,124 are lacking.

Cause: the only evidence is `copied-to`, compared as text. A store of 619b9194 has none, though its bookmark shows that it has copied.
Script: `z1094_unmounted_vault_after_upgrade.py [path]`. $LANTERN_BASE_BIN is the folder of 619b9194.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1094_unmounted_vault_after_upgrade.py) shows it. CI does not play that.
