# Z1655: a payout named only the first row that was paid apart

> 2027-01-09, `1471fa41`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `1471fa41`.

**How it showed.** Two rows were cancelled. The first had an innocent look-alike, and the second was paid by hand. The rerun named only the first, and `--not-paid-before` then paid the second again.

**Cause.** The check stopped at its first match, and the word covered them all.

**Fix.** The error names every row that matches, with each sequence, and the unsigned rows that match nothing. A look-alike with another reference still counts, since a row that is paid by hand has another stamp.

**Cost.** The message can be long.

**Test.** `a_list_whose_rows_turn_out_void_names_each_that_was_paid_apart`, in `crates/client/tests/sdk/once.rs`.
