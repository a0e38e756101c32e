# Z21: An indexer never got the receipts that an archive fetched late

> 2027-01-02, `408f215`. **Partly fixed.**

## How it showed

An independent reviewer attacked [Z3's fix](Z3-a-liar-keeps-an-archive-waiting.md) with real processes. An archive installed a checkpoint while the one peer that had its receipts was down, and an indexer read all that there was.
The archive later fetched the receipts, while the indexer was away. With that peer gone again, the indexer's history never became complete, though the archive had all of it.

## The cause

An archive left late entries out of the pages of its feed, since no peer needs them. But an indexer follows those same pages, and exports only a stretch that it has skipped. What came after that stretch reached it by neither way.

## The fix

[The pages](../../crates/core/src/validator/serve.rs) list late entries to everyone but validators, and they can be fetched by id. A later checkpoint of the same size does not hide them. Indexers are unchanged.

## What is left

If an idle network makes such a checkpoint, and the archive restarts, all before the indexer has read them, they are no longer listed. Nor is the indexer told to export them, since its checkpoint seems large enough.
It then says that its history is incomplete, unless another validator has them. An indexer with a new store exports them. To list them again at a start was considered, but would shorten the stretch that an indexer exports, and so hide other entries.

## What it cost

An indexer that has those entries already, but no longer remembers their ids, fetches them once more.

## Tests

`an_archive_lists_its_late_receipts_to_an_indexer` is in `sim/tests/installing.rs`. `an_archive_fetches_its_receipts_after_it_has_installed…`, in `validator/indexing.rs`, now has the case above. Both failed without the fix.
`and_does_so_after_a_checkpoint_of_the_same_size_and_a_restart` is expected to fail.

## The independent attack

Nobody has attacked it yet.
