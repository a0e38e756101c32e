# Z5400: A restart in a recovery costs a second grace

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester, while it traced why `scenarios/every-fault.toml` stalled for good. That stall is also known as KN6.

**How it showed.** One of four validators lost its store, claimed a life, and was restarted. It voted 17.2 s after that start, against 10.3 s with no restart. The guide calls such a restart harmless.

**The cause.** A voter kept one claim in grace for each seat. A restart needs a new claim, which waited for the dead one's 8 s, and then got its own.

**The fix.** Up to three claims of a seat are in grace together, each for the whole 8 s: `validator-rules/src/lives/graces.rs`. [Sharing the graces](../decisions/sharing-the-graces.md) has the options.

**The cost.** A liar's floor can rise three times in a grace, and not once. Each rise voids only batches that are over 8 s old.

**The test** is `a_restart_in_a_recovery_costs_no_second_grace`, in `sim/tests/traps/graces.rs`. Before the fix it took 17,069 ms.
