# F18: a payout paid a row twice once a cancelled row was deleted

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** The second of three rows was called off, and deleted from the file. The third was paid again.

**Cause.** Keys are row numbers. The last row moved into the freed key, and nothing looked past the file's end.

**Fix.** A payout signs nothing if a row beyond its file's end is signed, by the folder's keys or by the stamps in the history. Rows within the file were already checked. Keys made from contents would allow any edit, but no copy on `619b9194` would know their stamps.

**Cost.** A shortened file is refused, and not paid as far as it could be.

**Test.** `rows_that_move_into_a_cancelled_rows_place_are_not_paid_again`, in `crates/cli/tests/payouts.rs`.
