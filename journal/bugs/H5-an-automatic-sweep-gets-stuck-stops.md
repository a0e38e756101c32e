# H5: An automatic sweep gets stuck, stops later sweeps, and then empties the hot account

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

Plain use. `sweep_above` is 100,000 and `sweep_down_to` 20,000. A deposit makes a sweep of 179,995, which waits for the next run. Finance approves an older payout of 30,000
meanwhile. That goes first, and the sweep is left `awaiting_funds`. `/health` fails. The account holds 169,901, far above `sweep_above`, and nothing is swept.
When 10,194 more comes in, the old sweep goes, and leaves 100 in place of 20,000.
If the database is restored meanwhile, that sweep is dropped. Its id then gets 404, and so does `payouts?after=` it (D96, D97; `recall.rs:612`).

- **Promise:** N108. exchanges: "sweeps it down to the second".
- **Cause:** `crates/merchant/src/books/slots.rs:368` stores the sweep with a fixed amount. `crates/merchant/src/books/upkeep.rs:106` then cuts it from the run, so it waits as a plain payout.
  Once it awaits funds, `slots.rs:357` makes no other.
- **Script:** `h5_stale_sweep.py`. Five runs of five, two of them with `MODE=restore`. The window is about one round trip, and the script aims at it.
- **Control:** `CONTROL=1` approves the payout before the deposit.
- **Fix:** store an automatic sweep only in the write that signs it. Cancel one that cannot be funded.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/h5_stale_sweep.py) shows it.
