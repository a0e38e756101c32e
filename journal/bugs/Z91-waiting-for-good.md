# Z91: After an outage and a repair, an indexer is never ready again

> 2027-01-02, `579ef7c`. **Fixed.**

## How it showed
The scrub was waiting for ClickHouse when a search found damage, as it may when a server comes back without a part. The damage was mended. But `/v1/status` kept its `waiting`, which also fails `/ready`.

## The cause
Only the task that had waited took that word back, once its query ended. A repair ends the scrub and the audit wherever they are.

## The fix
The word is taken back however the wait ends, on either database. Another task that still waits says so again at its next try.

## What it cost
Nothing.

## Tests
`a_wait_that_a_repair_cut_short_is_no_longer_reported`, in `indexer/tests/indexer/clickhouse.rs`, failed before.

## The independent attack
Nobody has attacked it yet.
