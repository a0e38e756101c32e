# Z1031: The only indexer exits, and says that another is writing

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

ClickHouse loses its disk, comes up empty, and is then restored from its backup. The indexer exits with "another indexer is writing … give each its own database". The shipped unit would restart it.

- **Promise:** N121. history: "The database is restored from a backup: It catches up".
- **Cause:** on the empty database its term begins again from 1. `crates/indexer/src/store/clickhouse/lease.rs:67` then takes the backup's dead, higher term for a live holder.
- **Script:** `z1031_indexer_takes_itself_for_another.py`. **Control:** the restore, with no empty start.
- **Fix:** never take a term below its own last. On seeing a higher one, wait to see it beat.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1031_indexer_takes_itself_for_another.py) shows it. CI does not play that.
