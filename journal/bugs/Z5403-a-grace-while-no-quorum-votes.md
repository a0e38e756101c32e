# Z5403: A claim gets a whole grace while no quorum votes

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester, while it traced why `scenarios/every-fault.toml` stalled for good.

**How it showed.** Two of four rebooted together, and one of them again 4 s later. A quorum voted after 9.4 s. If both rebooted again, which is worse, it took 2.2 s.

**The cause.** Voters skipped the grace only if over `f` claims were in grace at once. A seat whose floor had risen was not counted, though it did not vote yet.

**The fix.** A seat counts as stopped until it signs a position in its new life. See [Sharing the graces](../decisions/sharing-the-graces.md).

**The cost.** A voter that has not seen an honest seat's new position counts that seat too. Beside `f` liars that claim, it then voids batches that are on their way.

**The test** is `no_claim_gets_a_grace_while_no_quorum_votes`, in `sim/tests/traps/graces.rs`. Before the fix it took 9,563 ms.
