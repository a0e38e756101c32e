# K3: If every indexer is down while validators prune, receipts are lost

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

In outside testing both indexers were dead for 16 s, on a network with small disks and no archive. Each then lacked 19,684 of 33,150 transfers for good. The deposit that was missed with them is M6.

## The cause

Validators prune to their budget, whatever anyone has read.

## What the vault left

In `619b9194` there was no vault by default, and one that was away for too long was pruned past. A model that went through the known bugs judged that neither was impossible to mend.

A validator of a real network now starts only if it names a vault, is an archive, or says `vault = "none"`. One with a vault prunes nothing that it has not copied. What it keeps for the vault counts as needed, so the disk budget's own rules stop its votes. That replaced the rule by which a late vault got a little more room.
A certificate's record refers to an earlier batch. So the log goes only up to the last checkpoint that the copier has passed, and the bookmark holds that place too. Otherwise a restart would count the whole log as needed.

It costs availability. At 150,000 transfers/s the log grows by 24 MB/s. A budget of 17 GiB has 12.5 GB for it before votes stop, beside two states of 40 million accounts. Up to 2.4 GB is needed already, so the vault may be away for 7 minutes, or 55 with 96 GiB. That is arithmetic, and was not measured.
A validator that is out of room may install a checkpoint, and reports the receipts that it skips. With one vault among four validators, hung for twice a budget of 2 MiB, 871 of 21,001 were in no log. So a network still needs several vaults.

The tests are `a_validator_whose_vault_stays_away_stops_voting_and_loses_no_receipt` and `on_a_real_network_the_settings_must_say_what_becomes_of_receipts`.

## The first fix

Validators now [copy receipts to a vault](../decisions/the-vault.md) before they prune them, and indexers import from there. The argument below holds only for storage
that is bounded, and so for a network that has no vault, or none that works. The rest of this page is from before that.

An indexer that was away fills its holes unasked, from its peers and from every validator's log. It combines what they have, so each transfer need only be in one of them. What could stop that is mended: [I7](I7-settings-erase-an-archive.md), [I13](I13-a-checkpoint-nobody-holds.md) and [I15](I15-export-dropped-and-status-aborts.md). An indexer with holes [says so](I9-answers-before-catching-up.md).

**While every indexer and archive is down, no fix is possible.** Take a time in which they all are, and in which more is paid than all running machines can store. Receipts cannot be worked out from the ledger, which holds only sums: two orders of payment give one state.
So the validators must either forget some receipts, or refuse some payments. They cannot tell an indexer that is down from one that is gone for good. To wait for one would therefore halt the network for ever, after a fault of machines that are not in the committee. Anyone may run an indexer, so a stranger could cause that.

These ways round were weighed, and none was built, since none escapes that count:

| Way | Why it is no fix |
|---|---|
| Each validator keeps a coded share of old receipts, in place of a copy | Any `n - 2f` shares must be enough, so 100 validators would last at most 34 times as long: hours at the full load. A longer outage loses receipts as before. |
| Prune only what an indexer named in the settings has stored | A stranger could not abuse that. But payments would stop when those indexers do, with no faulty validator. |
| Keep only a hash of what is pruned | That can check a receipt which someone still has, but cannot give one back. |
| Ask gateways, payers and payees | Their disks are bounded too, and none need be running. One that keeps everything is an indexer. |
| Make every validator an archive | This does keep every receipt, on disks without a bound. It is a setting already. |

What is lost is the record, and not the money: the checkpoint still proves each balance, and a receipt that a wallet holds still verifies.

**An archive that was away** used to install a checkpoint when it returned, and so skip what its peers' logs still had. Now it [exports those logs](../../crates/validator-rules/src/checkpoint/backfill.rs) first, one peer at a time, until its ledger holds the whole checkpoint.
If that takes over 15 s, or no peer in reach has them all, it installs the checkpoint, and [fetches the rest while it votes](Z3-a-liar-keeps-an-archive-waiting.md). It gives up only once every peer has sent what it has. It used to after ten minutes, which was [Z160](Z160-an-archive-stops-looking.md).

## What the outside check finds

`-acts indexers-away -faulty dark` has no archive, and breaks four promises. [Three runs](../runs/the-history.md#every-indexer-away) show that each is only the impossible part:

| Check | What happened |
|---|---|
| D71, D74 | Both indexers lack the pruned transfers. Each counts them in `missing`, says `incomplete`, and has no `complete`. |
| D73 | A follower never sees those. The check does not count a page's `incomplete` as notice. |
| D48 | A restored wallet cannot learn what it paid. It signs nothing, and says `unsure`. If that meets a new payout, [the check counts it under P5](../runs/checking-every-promise-again.md#on-dce7b7c). |

With one archive, all four hold. If the merchant service is down as well, it reports the exact sum that it lacks, fails `/health`, and holds the invoices open.

## What it cost

An archive that has been away takes up to 15 s longer to catch up, and signs no checkpoint meanwhile.
Before Z3's fix, in 1,200 simulated worlds in which every validator did this, no answer was wrong, but a few took up to 38 s to come right, where 30 s is the limit. Real processes ran only in fours, and not at the full load.

## Tests

`an_archive_outlives_the_loss_of_its_settings_and_fills_an_indexer_that_was_away` and `an_indexer_is_filled_by_two_archives_that_each_lack_a_stretch`, on real validators.
So are `an_archive_that_was_down_fetches_the_receipts_that_its_peers_still_have`, which was expected to fail, and `an_archive_finds_the_one_peer_that_has_its_receipts_and_does_without_if_none_has`.
`no_liar_keeps_an_archive_from_its_receipts_nor_for_ever_from_a_checkpoint` runs in the simulator. `what_was_pruned_while_every_indexer_was_down_is_kept_without_an_archive` was expected to fail, and now passes with a vault.

## The independent attack

The merchant service's `/health` said ok until it had searched: [Z64](Z64-healthy-before-it-knows.md).

That reviewing model wrote the archive's export. A second attacked it in the simulator, and found [Z2](Z2-an-archive-stays-behind.md), [Z3](Z3-a-liar-keeps-an-archive-waiting.md) and [Z4](Z4-an-export-with-no-room.md).
Beside one silent validator of four, an archive was level within 30 s, with or without its receipts, and signed the next checkpoints: `an_archive_that_returns_as_another_falls_silent…`.

A third checked the argument that no fix is possible, and found it sound for a time in which every indexer and archive is down. It looked for losses outside that case, and found [Z160](Z160-an-archive-stops-looking.md).
