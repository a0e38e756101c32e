# Z1030: After one kill, a holder keeps its old share through a replacement

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

`holder sign` is killed as it saves, and is repeated, as the guide allows. A hidden `.tmpXXXXXX` with the share stays in the folder. A holder is later replaced.
The leaver's folder, and a backup of the other's from **after** the replacement, then paid 400.00. That needs the other's passphrase, as an old backup does, but destroying old backups no longer helps.
Also, `holder create` cannot be repeated after such a kill: "the folder is not empty".

- **Promise:** D148, N71, N67. holders: "drops the old one once all have confirmed", and "Any command may be repeated". The guide admits only that "a disk may keep what was overwritten".
- **Cause:** `crates/custody/src/holder.rs:122` gives each draft a random name, and nothing removes one. Line 85 counts it.
- **Script:** `z1030_holder_keeps_an_old_share.py`. **Control:** no kill.
- **Fix:** use one fixed name for the draft, since the folder is locked.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1030_holder_keeps_an_old_share.py) shows it.
