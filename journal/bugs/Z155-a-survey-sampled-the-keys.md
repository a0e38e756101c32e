# Z155: On a large ClickHouse history, a survey overlooks a few lost keys

> 2027-01-02, `ae7719e`. **Fixed.**

## How it showed
It was found by reading, and then shown with the limit of four million transfers set to zero. The keys of one transfer in 8,001 were altered. The indexer checked its rows, found nothing, and gave a statement with status 200 that lacked the transfer. That breaks D95.

## The cause
Keys are in order of hash, so beyond that limit [only 256 of a piece's are looked up](I4-lost-receipts-called-complete.md). That was so in a survey too. [The stock](Z61-damage-that-is-not-yet-found.md) noticed a loss, but the survey took stock afresh, and most likely missed a small one.

## The fix
A survey, and [the check of a month that was moved](Z147-an-altered-copy-of-a-month.md), end with a [census](../../crates/indexer/src/census.rs). The servers add up all keys by the minute in which they were stored. Where a sum differs from that of the rows, each key of that minute is looked up, and a piece that lacks one has its keys written again.
A sum that runs into the time limit of a query is cut in two. The scrub and the audit still sample.

## What it cost
Beyond four million transfers, a survey hashes its keys twice, and the servers read them all once more, or several times if sums must be cut. A minute that has a key twice, or keys that a crash left behind, takes one query for each 256 keys.
So does all of a month that is on two shards at that time, which for a large month is very slow. Nothing was measured on a large history.

## Tests
`a_few_bad_keys_hide_nothing_in_a_history_whose_keys_are_sampled`, in `indexer/tests/indexer/clickhouse.rs`, fails without the census, and passed on versions 18.16 and 26. It also shows that a key which is there twice is no damage.
By hand, the tests in `mending.rs` and `omissions.rs` passed on 18.16 with the limit at zero and with sums that were made to be cut. The sums of a faithful copy agreed on both versions.

## The independent attack
An independent model made each sum over more than a quarter of the keys run into the server's own time limit on version 26, and each over more than an eighth on 18.16. The sums were cut, and the test still passed.
A census of a month on two shards went on after the move had ended. That was [Z156](Z156-a-faithful-move-taken-for-damage.md). No history of over four million transfers was tried.
By reading, a repair writes again keys that are still there, so a later census of the same minutes is of the slow kind.
