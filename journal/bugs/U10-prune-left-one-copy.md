# U10: `prune` left one indexer with the only copy of a receipt

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, which read what the documents of `619b9194` admitted.

**How it showed.** `lantern prune` dropped a receipt once a single indexer had shown it.

**Cause.** One copy was taken for enough.

**Fix.** Two must show it, unless the owner gives `--one-copy`.

**Cost.** A second indexer, or that option. Two names for one machine count as two.

**Test.** `a_receipt_is_not_left_with_one_indexer_unasked`, in `crates/cli/tests/restoring.rs`.
