# Z160: An archive stops looking for receipts that a peer still has

> 2027-01-02, `6821ed3`. **Partly fixed.**

## How it showed

A reviewer of [K3](K3-every-indexer-is-down.md) looked for losses that its argument does not excuse. In the simulator, an archive came back, installed a checkpoint, and [began to fetch its receipts](Z3-a-liar-keeps-an-archive-waiting.md).
It was then cut off, paused or out of disk for eleven minutes. Afterwards it never fetched them, though a peer had them all. If no indexer has them either, they are lost once that peer prunes.

## The cause

The search ends after ten minutes, so that a liar cannot keep it going. That time ran even while the archive could fetch nothing.

## The fix

[The search](../../crates/core/src/validator/checkpoint/backfill.rs) is not charged for time in which the disk is full, more than `f` peers are out of reach, or the process is paused. Liars alone are too few to cut it off.

## What is left

If every peer that has the receipts is down for those ten minutes, and those are at most `f`, the archive still gives up. An indexer that runs when such a peer returns exports them from it.

A fix was built, and not kept: the search went on for as long as any peer that had not sent its log was out of reach. The test below then got every receipt, and the suite's others passed.
But a peer that is down looks just like one that is gone for good, and the list of what is missing is logged again at each checkpoint. With one peer down, it was still being logged an hour later, six times in six checkpoints.
For 15 million accounts that is 720 MB each time, by arithmetic, in a log that is never pruned. So after any loss that nobody can fill, one dark validator could in time fill that archive's disk, which would lose far more.
A list that is stored once, outside the log, would not cost that. It needs a new version of the store, and was not built.

## What it cost

The archive keeps its list for longer, by the time that it was hindered. No format changed.

## Tests

`an_archive_that_is_cut_off_paused_or_full_as_it_searches_goes_on_afterwards` is in `sim/tests/installing.rs`. Each of its three cases failed before. `and_waits_for_the_one_peer_that_has_its_receipts` is expected to fail. None of this ran with real processes.

## The independent attack

Nobody has attacked it yet.
