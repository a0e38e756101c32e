# H12: After a restore with whole logs, withdrawals are announced as `payout.discovered`, and an approval is lost

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

Two instances, with logs in files. Twenty withdrawals are paid, and a lane opens. The backup is restored, and the instance that did not sign starts first.
Each withdrawal raises `payout.discovered`, with no customer, as if the key had been used elsewhere. None raises `payout.confirmed`, then or later.
If the first webhooks had not been taken, the exchange never gets one. A payout that finance had approved now has `approved_by: null`.

- **Promise:** D62, D96, R4.
- **Cause:** `crates/merchant/src/treasury.rs:177` learns from the network while an instance is still awaited. By reading, so does line 188, with no lane, if a run was in flight.
  The log then only claims the row (`crates/merchant/src/books/recall.rs:634`). That raises no event, and `claimed_by` copies no approval.
- **Script:** `h12_discovered_with_whole_logs.py`. Three runs of three. `load.py` met it by chance once.
- **Control:** `CONTROL=1` opens no lane.
- **Fix:** learn nothing until every instance has checked in. When a claim changes a confirmed payout's kind, raise its event, and copy its approval.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/services/h12_discovered_with_whole_logs.py) shows it.
