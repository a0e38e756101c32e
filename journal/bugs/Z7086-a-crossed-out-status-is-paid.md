# Z7086: A payout pays a row whose status is `❌ Approved`

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7062](Z7062-rows-under-no-heading-are-paid.md). That had brought it back, and 0.3.0 has it too.

**How it showed.** `❌ Approved`, `☐ Approved` and `~~approved~~` were each paid.

**The cause.** Signs were trimmed from a cell's ends, so that `CANCELLED!` would be refused. The same trimmed word was then matched with the list of what may be paid.

**The fix.** Only the search for a refusal trims. **The cost** is that `✅ Approved` is refused too.

**The test** is `a_status_that_is_crossed_out_is_no_yes`, in `table/src/tests/spare_columns.rs`.
