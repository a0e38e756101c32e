# F16: `lantern history` is "complete" with a row that never moved, and lacks the one that did

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** `history` was complete with 5.00 to Ann, who had nothing, and without the 5.00 to Bob that took its slot.

**Cause.** Rows that settled with no receipt were added up as paid.

**Fix.** Only receipts count, so an indexer is asked for the rest.

**Cost.** With no indexer, such a history is incomplete.

**Test.** `a_history_is_not_complete_with_a_row_that_has_no_receipt`, in `crates/cli/tests/hostile_gateways.rs`.
