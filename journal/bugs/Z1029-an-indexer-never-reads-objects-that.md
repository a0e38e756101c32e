# Z1029: An indexer never reads objects that reach an old hour of a vault late

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

A bucket is being copied back from its backup while an empty indexer reads it. Once the bucket is whole, the indexer still has its holes, until it is restarted. Mending Z1023 by hand would meet this.

- **Promise:** N124 (a hole that the vault could fill), R1. H11's second part is a damaged object, and another set.
- **Cause:** `crates/indexer/src/import.rs:108` marks an old hour as finished after one listing, even while holes remain.
- **Script:** `z1029_vault_hour_finished_too_soon.py`, with a mock bucket and faketime. **Control:** all objects are there at once.
- **Fix:** clear `finished` when every hour has been read, and holes remain.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1029_vault_hour_finished_too_soon.py) shows it.
