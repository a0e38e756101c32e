# J15: A ClickHouse that cannot sync is accepted

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

By reading. Version 18.16 never syncs its files, and an indexer on it said `complete` all the same.

## The cause

The indexer knew, and only left the settings out.

## The fix

Such a server is refused, unless `--unsynced-clickhouse` is given. On any other, the settings are applied at each start, so tables that an old server made are synced once it is upgraded.

## What it cost

Whoever runs Debian's ClickHouse must upgrade it.

## Tests

`a_database_is_refused_unless_it_syncs_what_it_stores`, on 18.16 and on a current engine.

## The independent attack

By reading only: each of the five tables gets the settings at every start, on every shard. Nothing was found. No power was cut under a real server.
