# Z1075: an old folder sent a row that a restored one had paid in another place

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** A payout of three rows timed out. A restored folder paid the last two under the same id, and the old folder then sent the third.

**Cause.** A queued row was compared only with its own stamp.

**Fix.** If another copy has put the stamp of a beaten row on another payment, the rest of that payout is held back.

**Cost.** Each such row needs `finish --not-paid-before`, or `cancel`.

**Test.** `an_old_folder_holds_back_a_payout_whose_rows_another_has_moved`, in `crates/client/tests/sdk/lists.rs`.
