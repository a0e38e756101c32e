# Z2124: With little spare processor time, one client that fetches a large payout's receipts stops its gateway's lookups and feeds

> 2027-01-09, `aade21d3`. Rank 2. **Open.**

A model found it, as a tester of real processes.

**How it showed.** It fetches 32 at a time, on two cores. Another gateway still serves.

**The cause.** Probably that of Z2123: answers come after their lookups have ended.

Nobody has tried to fix it. [Its script](../../check/open-bugs/wallets/z2124_fetching_receipts_ends_all_lookups.py) is run by hand. CI has no test of it.
