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

## A fix left to try
This is a design. None of it has been built or run.

The smallest fix is to tell a part that was put in from one that the indexer wrote, and then to read only that month.
1. A part's name holds the range of block numbers that it covers. A merge keeps those, but `REPLACE PARTITION`, `ATTACH` and a stray insert take new ones. So the stock (`store/clickhouse/stock.rs`) would also note the highest block number of each table and month on each shard. That is one more column of the query that it already makes.
2. In a month that the indexer has not written to since its last look, a higher number means another's part. `keeps` fails, and answers get status 503, as for any damage. That alone ends the wrong answer for such months, at the cost of a whole survey after each move to a cold shard.
3. To spare that, keep for each table and month a sum of its rows' hashes, which each commit adds to. When the number rises, have the server add up that month. If the sums agree, the copy is faithful, and the stock takes the new number.

The hard part is the month that is being written, which is the one that the test replaces. The indexer's own inserts raise the number too, by amounts that it cannot foretell after a retry or a crash. There it would have to check that the month's *lowest* block number has not risen, which catches a replacement, but not a stray insert beside the loss of a later part.
The stock's note would need a new version, and older databases their first sums. Block numbers must be tried on both versions of ClickHouse that CI uses, since a false alarm costs a survey. It was too much to land untried.

## What it cost
Nothing.

## Tests
`a_month_that_is_replaced_by_an_altered_copy_hides_nothing`, in `indexer/tests/indexer/clickhouse.rs`, is expected to fail. It runs with `scripts/test-clickhouse`.

## The independent attack
There is no fix to attack.
