# I1: One batch makes every indexer impossible to copy

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

A payer sent 8,192 transfers of which 1,023 were funded. A new indexer then got nothing from its peer. Outside testing made one request build a page of 2 GB, with 100 validators.

## The cause

Such a batch was kept as a path for each transfer, and sent as 1,023 receipts that each repeated the certificate with all of its refusals. A page's size was looked at only after a whole entry.

## The fix

The batch is kept whole if the repeats would pass 1 MiB. An entry that is already stored in the long form is made one receipt at a time, and a page can end in the middle of it.

## What it cost

Up to 786 KB of disk for such a batch. A copy of an old entry in the long form still takes a certificate for each receipt.

## Tests

`copying.rs` with 4 and 100 validators, `upgrading.rs` for the long form, and `no_payer_can_stop_an_indexer_from_being_copied` on real validators.

## The independent attack

The other way to make paths long is one run, since each receipt holds its run from the start. With 1,023 transfers of one sender among 7,169 refusals, both the stored proof and the page stayed under 2 MiB, and the copy was exact.
That is now `a_long_run_among_refusals_is_kept_small_and_can_be_copied`.
