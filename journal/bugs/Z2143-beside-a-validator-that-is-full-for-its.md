# Z2143: Beside a validator that is full for its vault, one crash stops payments for over 30 s

> 2027-01-09, `aade21d3`. Rank 3. **Fixed.**

A model found it, as a tester of real processes.

**How it showed.** It shows in about half of its runs, and its control is weak.

**The cause.** Installing a checkpoint loads the ledger again, and began two waits anew: a turn before going beyond the budget, and 15 s before voting from the reserve.
The turn was there only because a validator that had just loaded took its peers' silence for their absence.

**The fix.** The turn is gone. A peer counts as able to vote until it says otherwise or is out of reach, which also notices a crash in 1.5 s, and not 15.
Nor does a disk that waits for its vault wait the 15 s, since no checkpoint can free it.

**What it cost.** Such a validator goes beyond its budget at once when too few others vote. That includes up to 5 s after they last said that they were joining.

**Tests.** In `sim/tests/traps/over_budget.rs`, `it_soon_votes_once_payments_need_it` took 33.8 s of simulated time, and now takes under 10. The test before it keeps [Z1092](Z1092-a-long-vault-outage-fills-the.md) fixed. The simulator had no vault in its budget until now.
