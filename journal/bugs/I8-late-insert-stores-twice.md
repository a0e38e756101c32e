# I8: A late insert, or a second indexer, stores a payment twice

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

An insert that reached ClickHouse after a restart listed a payment twice. One that arrived after its retry doubled the volume. Nothing kept a second indexer out.

## The cause

A retry or a restart could see only inserts that had begun, and there was no lock.

## The fix

Each start sets aside all positions between the last stored row and its own first, so an earlier process's insert is never shown. Spans that are alike count once. A lease, with terms that only rise, keeps a second indexer waiting, and a holder that has lost it stops before its next insert.

## What it cost

A restart on ClickHouse waits 5 s. There is one small insert a second, and two more queries for each commit. If a paused holder's `spans` insert is already on its way when it loses the lease, the volume is wrong until the scrub finds that.

## Tests

Both `an_insert_that_arrives` tests failed before. The first test of a second indexer passed without a fix, so its successor requires that one of the two is kept out. `an_indexer_that_has_lost_its_lease_stops_before_it_writes` covers a pause.

## The independent attack

The takeover was only read, and not staged. A `spans` insert is sent after its transfers are stored and the lease is checked again. So the new holder finds those transfers and writes the same spans to the same shard, and they count once.
The wrong volume above therefore needs a new holder that starts with a survey. The tests of this page passed twice more on two shards. Recovery from a kill was measured at 8.3 s, where it was 3.1 s.
