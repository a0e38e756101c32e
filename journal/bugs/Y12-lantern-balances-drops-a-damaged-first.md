# Y12: `lantern balances` drops a damaged first row without a word

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** Give it three addresses. The first has lost its first letter.
- **Expected.** A refusal that names line 1, as a later line gets.
- **Got.** Exit 0, two balances, and no warning. A first row with an empty address is dropped too.
- **Cause.** `crates/cli/src/balances.rs:72` takes every line before the first address for a heading.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/inputs/y12_balances_drops_rows.py) shows it.
