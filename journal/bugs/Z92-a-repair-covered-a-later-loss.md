# Z92: A repair covered up a loss that came after its survey

> 2027-01-02, `579ef7c`. **Fixed.**

## How it showed
In an attack on [Z90](Z90-complete-until-the-round-ends.md)'s fix, on ClickHouse. A history of two pieces lost some keys in the second. Once the survey had passed the first, that lost a span.
The repair ended with no `damage`, and the volume of that second was given as 0, with status 200. A survey of a long history is slow, and a failing disk may well lose a second part meanwhile.

## The cause
A repair deletes and writes spans, so it then took [the stock](Z61-damage-that-is-not-yet-found.md) of that whole table to be whatever the servers held. That forgave every other change since the survey began. Only the scrub could still find it.
SQLite had a twin: mending one piece counted the keys of its whole era afresh, so a search could leave a transfer out.

## The fix
It does so only if nothing was amiss before its own change, the count of spans has fallen by no more than its deletion explains, and a digest of all the other spans is the same before and after. It then writes the new ones. Otherwise the next look or search calls for another survey.
On SQLite an era's keys are counted afresh only if they matched their tallies before.

## What it cost
Two more small queries of each shard for each piece that is mended, and two readings of all the spans, which were not timed on a long history. On SQLite it is one more reading of its era's keys. A repair that is interrupted by an outage of ClickHouse may be followed by one needless survey.

## Tests
`a_repair_does_not_cover_up_a_loss_that_came_after_its_survey`, in `indexer/tests/indexer/clickhouse.rs`, failed before. So did `mending_one_piece_does_not_cover_up_a_later_loss_in_another_of_its_era`, in `store/sqlite.rs`.
`a_repair_does_not_cover_up_a_change_beside_its_own_deletion` failed without the digest.

## The independent attack
Someone else's `UPDATE` of `spans`, made while a piece was being replaced, passed for the repair's own deletion. The volume was wrong, with status 200, which breaks D95. The digest mends that, and nobody has attacked it yet.
By reading, a change to `keys` or `transfers` is never excused, and a retry after an outage only calls for another survey.
