# Z7062: Rows that say `no` are paid if their column has no heading

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z5614](Z5614-rows-with-no-yes-are-paid.md). 0.3.0 has it too.

**How it showed.** `TRUE` and `FALSE` in an unnamed first column, as a sheet's checkboxes are saved, were both paid. So was a column headed `?`, and a row whose note was `CANCELLED!`.

**The cause.** A column with no word for a heading was taken to number the rows, and nothing checked that it did.

**The fix.** It must be empty throughout, or hold numbers that are not just ones and zeros: `table/src/numbering.rs`. A note is judged without the marks at its ends.

**The cost.** A column headed `#` that holds codes needs `--ignore-column '#'`. Two rows marked 0 and 1, in that order, still pass for numbered.

**The test** is `a_column_with_no_word_for_a_heading_may_only_number_the_rows`, in `table/src/tests/spare_columns.rs`.
