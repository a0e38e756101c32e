# Z1070: cancelling one row paid the rows behind it

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** A list timed out in Python, and another device used two of its slots. The same `Wallet` cancelled a row, and that call paid five others.

**Cause.** To see what took the settled slots, `cancel` sends their rows, and the rest of their run went along.

**Fix.** That step sends no row past the settled slots.

**Cost.** None.

**Test.** `cancelling_a_row_sends_none_of_the_rows_behind_it`, in `crates/client/tests/sdk/lists.rs`.
