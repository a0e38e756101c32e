# Z7087: `--ignore-column '#'` also ignores unnamed checkboxes

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7062](Z7062-rows-under-no-heading-are-paid.md).

**How it showed.** With codes under `#`, and `TRUE` or `FALSE` under no heading, that option had the `FALSE` row paid.

**The cause.** Headings were compared without their punctuation, which makes `#`, `?` and none alike.

**The fix.** A heading with no word is compared exactly. That costs nothing.

**The test** is `ignoring_one_heading_with_no_word_ignores_no_other`, in `table/src/tests/spare_columns.rs`.
