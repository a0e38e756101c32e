# H2: A period under `dated=recorded` changes after it has ended

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

Plain use. An importer asks for each period just after it ends, as the guide advises. It gets status 200. Asked later,
the same period has up to 336 more deposits, and another closing balance. They are in no later period, so the importer never gets them.

- **Promise:** N102, D149. merchants: "a past day never changes".
- **Cause:** a write is dated when it begins (`crates/merchant/src/books.rs:377`), and shows when it commits. `crates/merchant/src/http/statement.rs:186` waits only under `dated=made`. Nothing waits for a write that is under way.
- **Script:** `h2_recorded_day_changes.py`. With one instance and no fault (`MODE=plain`), it depends on the load: 6 periods of about 600, in 4 runs of 11.
  So the script pauses a second instance for 0.8 s as the period ends. That showed it in three runs of three, within 19 periods.
- **Control:** `DELAY=1.5` asks later. No period of 105 changed when asked for a second or more after its end.
- **Fix:** for a period that has ended, take the write lock once (begin and roll back) before reading. Never date a write before a period that has been given out.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/h2_recorded_day_changes.py) shows it. CI does not play that.
