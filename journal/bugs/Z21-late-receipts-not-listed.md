# Z21: An indexer never got the receipts that an archive fetched late

> 2027-01-02, `6bbca48`. **Fixed.**

## How it showed

An independent model attacked [Z3's fix](Z3-a-liar-keeps-an-archive-waiting.md) with real processes. An archive installed a checkpoint while the one peer that had its receipts was down, and an indexer read all that there was.
The archive later fetched the receipts, while the indexer was away. With that peer gone again, the indexer's history never became complete, though the archive had all of it.

## The cause

An archive left late entries out of the pages of its feed, since no peer needs them. But an indexer follows those same pages, and exports only a stretch that it has skipped. What came after that stretch reached it by neither way.

## The fix

[The pages](../../crates/validator-rules/src/serve.rs) list late entries to everyone but validators, and they can be fetched by id. A later checkpoint of the same size does not hide them.

That left a case. A feed lists only its last few checkpoints, and after a restart only the last. If an idle network had made one of the same size meanwhile, the late entries were not listed. Nor was the indexer told to export, since it had skipped a checkpoint of that size before.
Now a page's `needs` tells an indexer whenever the list no longer reaches back to its cursor, whatever checkpoint it claims. [The indexer](../../crates/indexer/src/follow.rs) then exports that stretch, unless it has proved that it holds such a checkpoint. It notes the stretch with its cursor, so a kill loses nothing.

## What it cost

No format changed. An indexer that has those entries already, but no longer remembers their ids, fetches them once more.
By reading, a validator of `8fbde3f` that has installed a checkpoint names it in every page, while it has a newer one than the indexer claims. An indexer that has not proved the installed one then exports that validator's new entries as well as following them, until the validator is upgraded.

## Tests

`an_archive_lists_its_late_receipts_to_an_indexer` is in `sim/tests/installing.rs`. `an_archive_fetches_its_receipts_after_it_has_installed…`, in `validator/indexing.rs`, has the first case. Both failed without the fix.
For the second, `an_indexer_gets_late_receipts_after_a_checkpoint_of_the_same_size_and_a_restart` has the validator's part. It was expected to fail, and [now also exports](../replaced-tests.md#a-stand-in-for-an-indexer-that-never-exported).
`late_receipts_that_an_archive_no_longer_lists_are_exported`, in the indexer's `sources.rs`, has the indexer's part. Both failed before.

The second case also ran once by hand, with real validators and a real indexer. Beside validators of `bbf38ff` it was still incomplete after 90 s. With the fix it became complete.

## The independent attack

The author of the second part attacked the first. If the later checkpoint was larger than the one that the indexer had skipped, real processes became complete with the first part alone.
Another reviewing model attacked the second part with scripted validators, and found nothing. Two named an installed checkpoint in every page, as `8fbde3f` does, and a liar named one that nobody will make. An indexer with holes followed new payments, never called itself complete, and was exact once an archive exported. That is `feeds_that_always_need_a_checkpoint…`. Once by hand, three real validators of `8fbde3f`, one of which had installed a checkpoint, ran beside a new archive. An indexer named the 14,000 receipts that it lacked, and became complete after the holder was back.
