# Z1021: One refused start makes a ClickHouse history unusable

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

An operator adds a shard, and names it twice by mistake. The indexer refuses, rightly. It then also refuses the corrected list, and the old one: "the database has 3 shards".
No command undoes that. By reading, it takes a third database or an edit to `notes`.

- **Promise:** N126, R6.
- **Cause:** `crates/indexer/src/store/clickhouse.rs:179` writes the new count on every shard, before line 183 finds the repeat. Line 150 then believes that count.
- **Script:** `z1021_shard_named_twice.py`. **Control:** no refused start.
- **Fix:** tell new shards apart first, by a random note, and only then write any count.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1021_shard_named_twice.py) shows it. CI does not play that.
