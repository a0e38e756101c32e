# Z7441: `--ignore-column 'Paid #'` also ignores `Paid?`

> 2027-01-10, `fad04b55`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7087](Z7087-ignoring-one-column-ignores-others.md).

**How it showed.** The command advised the option for a cheque's number under `Paid #`. With it, a row with `yes` under `Paid?` was paid.

**The cause** is that of [Z7440](Z7440-an-unticked-status-is-paid.md). Z7087's fix had made an exception only for headings with no word.

**The fix.** The option is compared by `joined`, and the exception is gone. One option never stands for two columns, so `state` does not waive both a postal state and a payment's.
Preferring an exact match was weighed. But a script's option for `Paid #` would still waive `Paid?` in a file that had only that.

**The cost** is that the option needs the heading's signs, and must be given twice for two columns of one name.

**The test** is `one_option_ignores_one_column`, in `table/src/tests/spare_columns.rs`.
