# Z1688: A restore counted a resolved payout twice

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the merchant fixes that followed `d4ce3c25`.

**How it showed.** A request was repeated after a write-off, and resolved as paid. The database then went back to between the write-off and the request. The statement had both the line and the withdrawal, and the treasury refused money that it had.

**Cause.** A restore took a payout out of its line only if the stored payout was in doubt. Since the fix of U1, a payout can come into doubt later than the write-off, and so later than the backup.

**Fix.** A payout that comes back confirmed with no slot of its own is taken out of the line that stands for the slot of its doubt, if the books have that line.

**Cost.** None.

**Test.** `a_restore_keeps_the_sum_the_date_and_the_closing_of_a_line`, in [`pruned.rs`](../../crates/merchant/tests/service/pruned.rs).
