# Z1403: One bad bit below the checkpoint cost a recovery, if its segment was open

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

Two models found it, as testers of `d4ce3c25`. The second called it Z1445. Beside one dark peer, payments stopped. An archive stopped serving a third of its receipts.

## The cause

Only a closed segment has a table of its records. In the open one, all after a damaged record count as gone. On a quiet network, many checkpoints lie in that one.

## The fix

The segment is closed as soon as a checkpoint lies in it. Searching for the next whole record was weighed, and not built: senders choose some of the log's bytes, and could plant what looks like one.

## What it cost

One more file for each checkpoint. A store of an earlier build gains this at its first start.

## Tests

`a_bad_bit_below_the_checkpoint_of_a_short_log_takes_no_recovery`.
