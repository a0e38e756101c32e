# Z147: A month that is replaced by an altered copy on ClickHouse misleads searches until the scrub comes

> 2027-01-02, `ae7719e`. **Fixed.**

## How it showed
A month of `keys` was replaced by a copy with as many rows and wrong times, by `REPLACE PARTITION`. A statement had status 200, and lacked its transfer. That breaks D95.
So did a month that was altered on its way to a cold shard.

## The cause
[The stock](Z61-damage-that-is-not-yet-found.md) knows counts of rows, and mutations. A faithful copy, which is how a month is moved, has the same of both as an altered one. Only reading the rows tells the two apart.

## The fix
Each insert takes a new block number, and a merge keeps the range of its parts' numbers. So the indexer also keeps [marks](../../crates/indexer/src/store/clickhouse/marks.rs): the lowest and highest number, and the count of rows, of each table in each month on each shard.
While a month only grows, the lowest stays, and the highest rises just when the count does. After anything else, such as leaving its shard, the month is *in doubt*.

That is not yet damage. The indexer reads that month back at once, as a survey would, with [every key](Z155-a-survey-sampled-the-keys.md). Meanwhile an answer that crosses the month gets status 503. If the month is sound, it is marked afresh. If not, the usual repair begins.
The marks are saved with each commit, so a month that is replaced while the indexer is down is read too.

A current server's marks also tell [one table from another](Z157-a-lookalike-table.md). They miss [a lost part beside a stray insert](Z159-a-stray-insert-hides-a-loss.md), and [two changes on version 18.16](Z158-unseen-changes-on-an-old-clickhouse.md).

## What it cost
**Moving a month now brings status 503** for lookups that find nothing, and for lists and statements that cross that month, until it has been read. Other months are served, and new transfers are stored.
The reading starts again if more of the month is dropped meanwhile, or after a restart. Every receipt in it is verified, so for a large month that takes long. It was not measured. If `spans` are replaced, which the guide never does, every search waits.

A month's first commit on a shard, and a commit that is retried, make one more query and write one more note. The marks follow the stock in its note. An older database gets them at its first start, as it is found.

## Tests
In `indexer/tests/indexer/clickhouse.rs`: `a_month_that_is_replaced_by_an_altered_copy_hides_nothing`, which was expected to fail, and `a_copy_of_a_month_is_read_before_it_is_trusted`. The second moves or replaces a month, faithfully or not, while the indexer runs or is down.
Both fail without the marks, and passed on versions 18.16 and 26. The tests' server of version 26 runs one query at a time, and on an overloaded machine many indexers starve each other there before any harm is done. CI does not use it for these two, and runs at most two tests at once there. `marks.rs` has unit tests.

By hand, on both versions, no month came into doubt in 72 commits beside forced merges and constant searches, with eight crashes, tables detached and attached, and a shard added. On 18.16 neither did one in the tests of failed and late inserts, or in upgrades of databases that `8fbde3f` and `bbf38ff` had written.

## The independent attack
An independent model found [false alarms and wasted checks](Z156-a-faithful-move-taken-for-damage.md), which are fixed, and reproduced Z157, Z158 and Z159.
With those fixes, `lantern-lab history --chaos` ran twice on two shards of 18.16, for 120 s at 500 transfers a second, with the clocks set so that a month ended meanwhile. Each run kills the indexer once.
In the second, the old month was moved from one shard to the other, and merges were then forced for a minute. Its check began twice, and found it sound 9 s after it first began. Neither run raised an alarm, or lost or repeated a transfer.
