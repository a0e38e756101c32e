# Z2143: Beside a validator that is full for its vault, one crash stops payments for over 30 s

> 2027-01-09, `aade21d3`. Rank 3. **Open.**

A model found it, as a tester of real processes.

**How it showed.** It shows in about half of its runs, and its control is weak.

**The cause.** Installing a checkpoint begins the wait to go beyond the budget again.

Nobody has tried to fix it. [Its script](../../check/open-bugs/validators/z2143_a_late_vault_and_a_dark_peer_stop_payments.py) is run by hand. CI has no test of it.
