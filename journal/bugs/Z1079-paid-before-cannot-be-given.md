# Z1079: a payout asked for `--paid-before`, and refused every form of it

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** A link had paid the second row of a new payout, and each form of the option advised another.

**Cause.** Matches had to be the list's beginning, in order. A link may have paid any row.

**Fix.** Links are matched apart, in no order.

**Cost.** None.

**Test.** `rows_that_links_have_paid_are_all_named_and_can_be_taken_in_any_order`, in `crates/cli/tests/payouts.rs`.
