# K3: If every indexer is down while validators prune, receipts are lost

> 2027-01-02, `1fad841`. **Partly fixed.**

## How it showed

In outside testing both indexers were dead for 16 s, on a network with small disks and no archive. Each then lacked 19,684 of 33,150 transfers for good. The deposit that was missed with them is M6.

## The cause

Validators prune to their budget, whatever anyone has read.

## The fix

With an archive in the committee, an indexer that was away fills its holes unasked. What could stop that is mended: [I7](I7-settings-erase-an-archive.md), [I13](I13-a-checkpoint-nobody-holds.md) and [I15](I15-export-dropped-and-status-aborts.md). An indexer with holes [says so](I9-answers-before-catching-up.md).

Without an archive no fix is possible. A validator's disk is bounded, so it must either prune or stop voting until an indexer has read. Anyone may run an indexer, so the second would let any stranger halt the network. An archive that is itself down for several checkpoints installs one when it returns, and so lacks that stretch: run more than one.

## What it cost

Nothing.

## Tests

`an_archive_outlives_the_loss_of_its_settings_and_fills_an_indexer_that_was_away`, on real validators. `what_was_pruned_while_every_indexer_was_down_is_kept_without_an_archive` is expected to fail.
