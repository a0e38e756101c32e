# Z2021: A file that breaks off in an unquoted amount pays 12.00 for 1250.00

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

Its last row has fewer cells than the heading, and no line end. Titles with "euros", "pence" or "¥" are paid too.

- **Promise:** a doubtful payout file is refused (files.md).
- **Cause:** only an open quotation mark counts as a cut, and the list of units is short.
- **Before:** it has all of Z1826. **Control:** "cents".

**Fix.** A last row with no line end is refused if it stops in or before its amount or reference, and falls short of the heading or of every row above, if there are several. Going by one row refused an ordinary genesis. A title is searched for many more names and signs, and any word after "amounts in" or "currency" must be the network's money.

To refuse every file with no last line end would refuse what many editors save. So a cut that leaves a row like those above it cannot be seen, any more than one between rows. Only the total shows those.

**Cost.** Some whole files must be given a last line end, or lose a title.

**Test.** Those marked Z2021, in `crates/table/src/tests.rs`.
