# Z5007: One dead indexer holds up a restored keyring for over 30 s

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it showed.** The first of two indexers is dead or paused. A restored keyring streams its earlier deposits after 32 s, against 2 s.

**Cause.** The keyring asked the indexers one after another, and gave each the whole timeout.

**Fix.** It asks them side by side, and stops once nothing is lacking.

**Cost.** Each indexer is asked about a lacking account, and not only the first.

**Test.** `an_indexer_that_hangs_holds_up_no_deposit`, in `cli/tests/keyring.rs`.
