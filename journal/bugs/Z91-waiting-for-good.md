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
An independent model ran a real indexer of `bbf38ff` on one ClickHouse server, under searches. The server was killed and came back whole, without its keys, and without its proofs. It was also killed once damage had been found, and paused after losing its transfers.
Each time the indexer was ready again within 5 s of the server's start or resumption, with an exact statement and no `waiting`. While the server was dead, `/ready` always gave 503. During the pause of 8 s it gave 200, which is within the 15 s that an indexer may be behind.
By reading, whoever sets the word also takes it back, and no client's request can hold such a wait open. Nothing was found.
