# Z1028: `lantern history` believes one indexer's false opening balance

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The first of two indexers said that the account opened with 0, and `history` reported receipts missing.

**Cause.** The first answer was taken, and a zero needs no proof.

**Fix.** After a zero, every indexer is asked, and the greatest is taken. The command prints a zero only if the rows add up without more.

**Cost.** One more request to each indexer.

**Test.** `one_indexers_false_zero_is_not_taken_for_the_opening_balance`, in `crates/cli/tests/hostile_gateways.rs`.
