# Z3603: One liar can have parcels outrun the uplink to a vault

> 2027-01-10, `b409cbd`. **Fixed.**

## How it showed

A model found it by reading. The log holds a batch once, however many certificates it gets. A parcel held it again for each. One liar can have 256 parts a second logged, of batches of 800 kB, which makes 200 MB/s.
The log is not pruned until it is copied, so honest disks would fill with no checkpoint lost. Longer receipts for one run did the same: the log holds what each adds, and a parcel held each whole.

## The fix

A parcel of version 2 may hold *splices* ([`splice.rs`](../../crates/vault/src/splice.rs)): an entry as pieces, each either bytes or a stretch of a parcel that the same writer made in the same hour. A batch is one stretch. A receipt is compared in blocks of 4 kB.
The copier does not even read a batch that it has written. A reader fetches just those stretches, and verifies the entry as any other. A parcel with no splice is still of version 1, byte for byte.

What lost, on paper:

| Design | Why not |
|---|---|
| Each batch once in each parcel | A liar takes turns among ten batches, and each parcel has them all again |
| Once in each segment | At the full load a segment lasts 1.3 s, and 256 batches can be kept alive |
| A receipt for each new run, in place of the batch | It keeps version 1, but 180 receipts among 100 validators weigh as much as the batch |
| A folder of batches, by hash | Deleting old hours would not free it, and receipts need something else |

## What it cost

Damage to the first copy of a batch now loses its later parts too, in that validator's copies. An indexer of 0.2.0 passes over splices, and so keeps a hole that it names.
The writer forgets what it wrote at a restart, after a failed write, each hour, and after 65,536 blocks. Each time it writes every live batch once more.
The copier still reads a long receipt whole, so those cost it time, though no longer bytes. That was not measured.

## Tests

`a_batch_that_is_certified_in_many_parts_is_copied_once` on real processes, `a_batch_that_was_certified_in_parts_is_filled…` for the indexer, and two in `vault/src/tests.rs`, of which one pins the bytes and forges them.
