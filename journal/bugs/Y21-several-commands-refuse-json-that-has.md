# Y21: Several commands refuse JSON that has a byte order mark

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **Steps.** `deliver`, `shorten` or `sign` on JSON with a byte order mark, or in UTF-16
- **Expected.** It is read, as `verify` reads the same receipt
- **Got.** "expected value at line 1 column 1". With the mark, so do `holder sign` and `genesis.json`
- **Cause.** `crates/cli/src/options.rs:411-412`, `crates/net/src/folder.rs:161`

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/inputs/y21_json_file_bom.py) shows it.
