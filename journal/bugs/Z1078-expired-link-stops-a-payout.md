# Z1078: trying an expired link stopped a pending payout

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** Somebody tried the expired link of a pending row's order. The payout could then go on only if that row was cancelled. `619b9194` did not have this.

**Cause.** A link gave its terms to a row that had none, even if they had ended.

**Fix.** An expired link leaves such a row as it is, and says that it is pending. So does any link for a payout's row, or one that was tried in time would stop the payout later.

**Cost.** A link does not send a payout's pending row.

**Test.** `an_expired_link_neither_sends_nor_stops_a_row_for_its_order` and the next, in `crates/client/tests/sdk/lists.rs`.
