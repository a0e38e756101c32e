# Z1425: a beaten row that was paid under a new id was paid again after a restore

> 2027-01-09, `d4ce3c25`. Rank 2. **Partly fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** A beaten row was paid under a new id, as the command advises. A restored folder ran the payout again, and paid the row.

**Cause.** Only the first folder knew that the row's key was spent.

**Fix.** That of [Z1074](Z1074-cancelled-row-paid-twice-by-the-advice.md), which needs only the history.

**Cost.** As there.

**Test.** `a_cancelled_row_that_was_paid_under_a_new_id_is_not_paid_by_the_next_run`, in `crates/cli/tests/payouts.rs`.

**What is left.** A single id, or a payout of which no row was paid, leaves no stamp, so a restored folder takes it for new. The cure is to let a beaten id be paid under its own name. `a_beaten_id_that_was_paid_under_another_is_not_paid_after_a_restore` is expected to fail.

A beaten transfer is in no history, so that history is the same as one in which the first id was never tried, and is a new payment of the same amount. A second model pointed out that this is no proof: the wallet could answer `unsure` to both, at the cost of asking more often. That is the fix to try.
