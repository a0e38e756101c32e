# F20: after a restore, a payout's id in another case paid everyone again

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** `Wages-Jan` was paid. A restored folder paid `wages-jan` with no question.

**Cause.** The check read only the folder's keys, and a stamp is a hash of the exact id.

**Fix.** If a transfer from elsewhere has a row's recipient and amount, the wallet tries the id's other spellings against the stamps. If they are too many, it needs its user's word. Two cures were rejected. Stamping a folded id would make a copy on `619b9194` pay again. Asking whenever rows match would ask at every month's payroll, until the flag became a habit.

**Cost.** Up to two million spellings are hashed, only in that case. An id of over about 16 letters then needs `--not-paid-before`. One whose inner spaces differ in two places or more is not always found.

**Test.** `an_id_that_is_retyped_pays_nobody_again_even_after_a_restore`, in `crates/cli/tests/payouts.rs`.

**Cancelled rows.** The search tries only a few rows' numbers, and missed a payout whose first two rows were cancelled and deleted. It now also tries the numbers that follow each stretch of call-offs. Rows that were beaten and then deleted leave no such trace. The test is marked in `crates/client/tests/sdk/lists.rs`.
