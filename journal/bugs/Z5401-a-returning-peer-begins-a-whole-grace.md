# Z5401: A peer that comes back begins a whole grace

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester, while it traced why `scenarios/every-fault.toml` stalled for good.

**How it showed.** Among seven, one peer was paused when a validator claimed. Once it was back, another was killed, so the recovery needed it. That took 16.3 s, against 10.2.

**The cause.** A voter counted the grace from when it heard of the claim, and never learnt that the others had served it.

**The fix.** A voter that is just back asks its peers for their floors, by a report with no locks. Once over `f` voters hold the claim, its grace ends. No format changed. See [Sharing the graces](../decisions/sharing-the-graces.md).

**The cost.** For at most one grace after its return, it asks each peer twice a second. That was not measured among 100.

**The test** is `a_peer_that_comes_back_serves_no_grace_that_others_have_served`, in `sim/tests/traps/graces.rs`, with a pause and with a cut.
