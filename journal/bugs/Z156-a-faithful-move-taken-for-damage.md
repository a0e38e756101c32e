# Z156: On ClickHouse, a faithful move is taken for damage, and a merge holds up every search

> 2027-01-02, `3593469`. **Fixed.**

## How it showed
An independent model found three ways in which a sound history was read back for nothing, with status 503 meanwhile. None gave a wrong answer.

1. On version 26, a search that came while a moved month was being dropped raised the alarm, and so a survey of the whole history.
2. After a repair, a merge of `spans` put its month [in doubt](Z147-an-altered-copy-of-a-month.md), for which every search waits.
3. The first of a move's three drops began a check that went on to its end, although the later drops made another necessary. If the keys were still on two shards, it looked up each one.

## The cause
1. A current server drops a month by putting empty parts in its place. With twelve million rows they stayed for over 0.3 s. [The stock](Z61-damage-that-is-not-yet-found.md) lets a shard drop all of a month, but took a count of zero for a loss. The tests' current server runs one query at a time, so it never showed them.
2. A repair's deletion leaves empty parts too. The marks left them out, but a merge takes in their block numbers.
3. Nothing ended a check early.

## The fix
1. A month with no rows on a shard is not on that shard. Its sum over the shards must still be right.
2. A mark also has the range of all parts, and a month's ends may move out as far as that.
3. A check starts again as soon as more of its month is in doubt.

## What it cost
Nothing. The marks have a new form, and no release wrote the older one.

## Tests
In `indexer/tests/indexer/clickhouse.rs`, each of these fails without its fix: `a_month_that_is_being_dropped_after_its_move_is_no_damage_on_a_current_server` on version 26, and `a_merge_after_a_repair_holds_up_no_search` and `the_check_of_a_month_starts_again_as_soon_as_more_of_it_is_moved` on 18.16.

## The independent attack
It held. An independent model ran a real indexer on version 26, with 130 transfers and two shards. A month was moved to the cold shard, one table at a time, with its empty parts kept for good. The indexer then stored more and was killed, and the month was moved back and merged.
No alarm was raised, a statement was whole within 3 s of each move, and the merge held up nothing. That server takes one query at a time, so no search overlapped a statement of the move.
