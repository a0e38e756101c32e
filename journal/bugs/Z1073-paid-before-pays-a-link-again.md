# Z1073: `--paid-before` paid a link again that no refusal had named

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** Rows for two paid links were added to a payout. It named one, and `--paid-before` paid the other again.

**Cause.** The review passed over links from before the payout began, and the user's word then covered them.

**Fix.** A review counts a link wherever it lies. With `--paid-before=FIRST-LAST`, one outside that range is still refused.

**Cost.** To pay such a link again takes one more run, with `--not-paid-before`.

**Test.** `rows_that_links_have_paid_are_all_named_and_can_be_taken_in_any_order`, in `crates/cli/tests/payouts.rs`.
