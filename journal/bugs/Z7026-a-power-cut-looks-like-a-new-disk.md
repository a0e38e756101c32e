# Z7026: After a power cut under ClickHouse, an indexer checks every row, and gives no statements meanwhile

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

- **Shows**: chdb 26 on ext4 with its defaults, 45 s after all was synced. The power is cut, and no transfer is lost. The indexer logs "has been replaced", and reports `damage`. It then checks every row, with statements at 503 and pages `incomplete`. That took about 10 s in a probe with 90 transfers, and grows with the history (as read). A kill of the server does not do it.
- **Cause**, as read: `tables::create` (`indexer/src/store/clickhouse/tables.rs`) gives `SYNCING` to every table but `lease`. That holds the stamp, which each merge with the beats rewrites unsynced. `Lease::check_stamps` then misses it.

**The fix.** `lease` syncs its inserts and merges, as the other tables do. An older database gets the setting at the next start.

**The cost.** A synced insert each second, on the first shard.

**The test** is `a_database_is_refused_unless_it_syncs_what_it_stores`, which now counts that table too. It checks the setting. The power was not cut again.
