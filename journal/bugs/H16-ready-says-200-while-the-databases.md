# H16: `/ready` says 200 while the database's disk is full

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

The SQLite file is on a full disk. Every new invoice gets 503. `/ready` says 200 throughout: 20 times of 20.

- **Promise:** N104.
- **Cause:** `crates/merchant/src/books.rs:285` only reads the books.
- **Script:** `h16_ready_on_full_disk.py`. Two runs of two.
- **Control:** `CONTROL=1` leaves room.
- **Fix:** fail `/ready` from a failed commit until the next good one.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/h16_ready_on_full_disk.py) shows it.
