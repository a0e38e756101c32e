# Y20: `lantern balances` refuses spreadsheets that `lantern payout` reads

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** `lantern balances` on a file that `payout` reads: Windows-1252 with `Zoë`, UTF-16, or a note of two lines
- **Expected.** The balances
- **Got.** "stream did not contain valid UTF-8", or "line 3 has no address". Its help does ask for UTF-8
- **Cause.** `crates/cli/src/balances.rs:26` and `:68`

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/inputs/y20_balances_ordinary_files.py) shows it.
