# Z1033: A slow clock at a start misdates payments for good, and a late payment pays its invoice

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

The service comes back from an outage with its clock an hour slow, as before NTP has run. The clock is then set. A deposit of 500.00 that it recorded meanwhile is now in a period that had been closed and given out,
under `dated=made` and `dated=recorded` alike, and is not in the period in which it was made. An importer never gets it. An invoice that was paid 4 s late, by its receipt, is `paid` with no exception.

- **Promise:** N102, N95, D149. merchants: "A line is dated by its receipt", and "a past day never changes". The brief does not list wrong clocks, but the guides allow for them elsewhere.
- **Cause:** `crates/merchant/src/books/payments.rs` dates a payment `issued.min(now)`, in `record_in` and in `count`. A write's `now` may be before earlier writes'.
- **Script:** `z1033_slow_clock_misdates_payments.py`. **Control:** a right clock.
- **Fix:** date by `issued` alone, which a quorum has bounded. Never let a write's time fall below the last write's, or below the `issued` that it records.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/z1033_slow_clock_misdates_payments.py) shows it. CI does not play that.
