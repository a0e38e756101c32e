# Z90: With no searches, an indexer says `complete` of a lost part until its scrub comes round

> 2027-01-02, `579ef7c`. **Fixed.**

## How it showed
On ClickHouse, all keys were lost while the scrub was in the middle of a round. Nobody searched. `/v1/status` went on saying `complete`, with no `damage`.

## The cause
[The stock](Z61-damage-that-is-not-yet-found.md) was compared with the servers only by a search, and at the start of a round. On a long history a round can take months.

## The fix
It is also compared every five seconds, whatever the scrub is doing.

## What it cost
One query of each shard's system tables every five seconds. A short history had that already.

## Tests
`a_loss_ends_its_claim_to_be_complete_however_long_the_scrub_takes`, in `indexer/tests/indexer/clickhouse.rs`, failed before.

## The independent attack
On two ClickHouse 18.16 servers, each with a hot and a cold shard, two clients searched without pause, and each search makes the same comparison. Merges were forced throughout. There was no false alarm in 40 s of steady ingest,
in 48 moves of a month, or in 14 restarts under ingest, of which 6 were kills. A current ClickHouse was not tried. On SQLite the look does nothing, so there only a search or the scrub finds a loss.

A repair could still hide a loss from the look: [Z92](Z92-a-repair-covered-a-later-loss.md).
