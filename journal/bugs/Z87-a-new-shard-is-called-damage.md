# Z87: Adding a ClickHouse shard is taken for damage

> 2027-01-02, `579ef7c`. **Fixed.**

## How it showed
An indexer was restarted with one more URL, as the guide says. It reported that its database had lost rows, and checked every row. A check at a start stores nothing new, so on a long history validators would have pruned meanwhile.

## The cause
[Z83's fix](Z83-a-killed-mutation.md) counted each shard's unfinished mutations down from a large number, and added those up. One more shard raised the sum, just as a killed mutation does.

## The fix
The stock holds the plain count of unfinished mutations, and a fall in that calls for a survey.

## What it cost
Nothing.

## Tests
`a_shard_that_is_added_is_not_taken_for_damage`, in `indexer/tests/indexer/clickhouse.rs`, failed before.

## The independent attack
An independent model added a hot and a cold shard at once, with the URLs in another order, to two that had finished mutations. On 18.16 that was also done beside a mutation that could never finish.
No damage was reported, on 18.16 or 26. A mutation that was killed just before shards were added was still noticed.
