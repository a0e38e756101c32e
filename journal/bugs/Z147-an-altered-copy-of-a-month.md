# Z147: A month that is replaced by an altered copy on ClickHouse misleads searches until the scrub comes

> 2027-01-02, `65a2811`. **Open.**

## How it showed
A month of `keys` was replaced by a copy with as many rows and wrong times, by `REPLACE PARTITION`. A statement had status 200, and lacked its transfer. That breaks D95.
By reading, so does [a month that is mutated and then moved](Z83-a-killed-mutation.md) between two looks, or while the indexer is down.

## The cause
[The stock](Z61-damage-that-is-not-yet-found.md) knows counts of rows, and mutations. A faithful copy, which is how a month is moved to a cold shard, has the same of both as an altered one.

## The fix
There is none yet, and none was built. Only reading the rows tells the two apart. The scrub does that, and then the damage is mended. No transfer is lost, and no altered row is shown.
The stock could take every part that the indexer did not write for damage. Then each move of a month would bring a survey of the whole history, with status 503 meanwhile. It needs someone to rewrite the indexer's tables by hand, so we left it.

## What it cost
Nothing.

## Tests
`a_month_that_is_replaced_by_an_altered_copy_hides_nothing`, in `indexer/tests/indexer/clickhouse.rs`, is expected to fail. It runs with `scripts/test-clickhouse`.

## The independent attack
There is no fix to attack.
