# K3: If every indexer is down while validators prune, receipts are lost

> 2027-01-02, `83bf24e`. **Partly fixed.**

## How it showed

In outside testing both indexers were dead for 16 s, on a network with small disks and no archive. Each then lacked 19,684 of 33,150 transfers for good. The deposit that was missed with them is M6.

## The cause

Validators prune to their budget, whatever anyone has read.

## The fix

An indexer that was away fills its holes unasked, from its peers and from every validator's log. It combines what they have, so each transfer need only be in one of them. What could stop that is mended: [I7](I7-settings-erase-an-archive.md), [I13](I13-a-checkpoint-nobody-holds.md) and [I15](I15-export-dropped-and-status-aborts.md). An indexer with holes [says so](I9-answers-before-catching-up.md).

**While every indexer and archive is down, no fix is possible.** Take a time in which they all are, and in which more is paid than all running machines can store. Receipts cannot be worked out from the ledger, which holds only sums: two orders of payment give one state.
So the validators must either forget some receipts, or refuse some payments. They cannot tell an indexer that is down from one that is gone for good. To wait for one would therefore halt the network for ever, after a fault of machines that are not in the committee. Anyone may run an indexer, so a stranger could cause that.

**One part could be fixed, and is not.** An archive that was down for several checkpoints installs one when it returns, even if its peers' logs still have that stretch. If no indexer or other archive reads it before they prune, it is lost.
The archive would have to export its peers' logs into a second store, since its own log cannot take entries from before its checkpoint. That is what an indexer does, and it was not attempted in the validator. So run an indexer beside each archive.

## What the outside check finds

`-acts indexers-away -faulty dark` has no archive, and breaks four promises. [Three runs](../runs/the-history.md#every-indexer-away) show that each is only the impossible part:

| Check | What happened |
|---|---|
| D71, D74 | Both indexers lack the pruned transfers. Each counts them in `missing`, says `incomplete`, and has no `complete`. |
| D73 | A follower never sees those. The check does not count a page's `incomplete` as notice. |
| D48 | A restored wallet cannot learn what it paid. It signs nothing, and says `unsure`. |

With one archive, all four hold. If the merchant service is down as well, it reports the exact sum that it lacks, fails `/health`, and holds the invoices open.

## What it cost

Nothing.

## Tests

`an_archive_outlives_the_loss_of_its_settings_and_fills_an_indexer_that_was_away` and `an_indexer_is_filled_by_two_archives_that_each_lack_a_stretch`, on real validators.
`what_was_pruned_while_every_indexer_was_down_is_kept_without_an_archive` and `an_archive_that_was_down_fetches_the_receipts_that_its_peers_still_have` are expected to fail.
