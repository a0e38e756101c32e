# H7: A statement looks whole while the service knows that payments are missing

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

The service is down while a deposit of 500.00 comes, and validators prune it. Its indexer is down when it comes back. `/v1/account` says `missing: "50000"`.
The statement of that ended period still has status 200, and closes at 10.00. A quorum says 510.00. With the indexer back, the same request closes at 510.00.

- **Promise:** N102 (a part looks whole), D67, R1.
- **Cause:** `crates/merchant/src/http/statement.rs:229` asks only whether a comparison was made, and not whether it agreed.
- **Script:** `h7_statement_while_missing.py`. Two runs of two.
- **Control:** `CONTROL=1` leaves the indexer up.
- **Fix:** answer `catching_up` while `missing` is above zero, or give that sum a line of its own.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/h7_statement_while_missing.py) shows it.
