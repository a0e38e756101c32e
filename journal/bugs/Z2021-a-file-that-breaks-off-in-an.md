# Z2021: A file that breaks off in an unquoted amount pays 12.00 for 1250.00

> 2027-01-09, `8c27150a`. Rank 3. **Open.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

Its last row has fewer cells than the heading, and no line end. Titles with "euros", "pence" or "¥" are paid too.

- **Promise:** a doubtful payout file is refused (files.md).
- **Cause:** only an open quotation mark counts as a cut, and the list of units is short.
- **Before:** it has all of Z1826. **Control:** "cents".

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/wallets/z2021_more_cut_files_and_units_are_paid.py) shows it. CI does not play that.
