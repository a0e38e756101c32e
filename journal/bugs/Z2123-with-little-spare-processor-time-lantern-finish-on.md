# Z2123: With little spare processor time, `lantern finish` on thousands of beaten rows stalls its gateway for a minute

> 2027-01-09, `aade21d3`. Rank 2. **Open.**

A model found it, as a tester of real processes.

**How it showed.** Another folder has taken the slots of a payout of 4,000 rows. Strangers' payments took 37 to 68 s.

**The cause.** By reading, nothing bounds the lookups that slower validators still owe a gateway.

Nobody has tried to fix it. [Its script](../../check/open-bugs/wallets/z2123_a_resent_payout_stops_its_gateway.py) is run by hand. CI has no test of it.
