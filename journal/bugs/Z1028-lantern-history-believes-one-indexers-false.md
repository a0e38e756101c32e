# Z1028: `lantern history` believes one indexer's false opening balance

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

The folder is from `lantern join`, and names two indexers. The first says that the genesis gave the account 0. The command prints `"opening": "0"`, exits with 3 each time,
and says that receipts for 999,997.00 are "late, withheld or no longer kept". None is.

- **Promise:** D50, D72.
- **Cause:** `crates/cli/src/history.rs:64` takes the first answer, and a zero needs no proof.
- **Script:** `z1028_false_opening_balance.py`. **Control:** the first answers 404.
- **Fix:** ask each, and take the greatest. Treat an unproved zero as unknown.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1028_false_opening_balance.py) shows it.
