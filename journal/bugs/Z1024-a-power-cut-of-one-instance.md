# Z1024: A power cut of one instance halts the whole treasury, though PostgreSQL ran on

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

Two instances, logs in files. One loses power while it takes invoices. When it is back it halts signing at both, until an operator resumes. It took 4 cuts in one run, and 9 in another.

- **Promise:** D68, R1. exchanges: "A reboot halts signing, unless the database is PostgreSQL and ran on elsewhere". W67 is the case with no such database.
- **Cause:** a write commits before it is logged. After a cut in between, `crates/merchant/src/books/recall.rs:368` finds `row.logged` above `first_end`.
  `finish_last_entry` has by then put that one entry back from the books, but `first_end` is from before.
- **Script:** `z1024_power_cut_halts_beside_postgres.py`, with up to 40 cuts. **Control:** cuts at rest, of which 15 were run.
- **Fix:** take a log as confirmed if it lacks only its last write, which the books hold.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1024_power_cut_halts_beside_postgres.py) shows it. CI does not play that.
