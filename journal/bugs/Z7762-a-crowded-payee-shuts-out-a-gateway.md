# Z7762: Locks that never settle keep a payee crowded, and an unlisted gateway's payments wait over 30 s

> 2027-01-10, `8526e44a`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fixes. It came with [J3](J3-abandoning-delays-reads.md#back-pressure-for-each-payee)'s fix.

**How it showed.** A stranger left 17,000 locks that pay one shop, behind rivals that emptied their accounts. A burst of 800 honest payments to that shop, through an unlisted gateway, then took 32 to 41 s. Payers of other accounts who shared those batches waited up to 30 s.

**Cause.** Dormant locks counted, though no read waits for them. And a batch was refused whole, so its gateway earned no credit, and anyone could spoil it by paying a crowded payee through it.

**The fix.** Dormant locks do not count. A vote covers all of a batch but the transfers beyond its bringer's part, which are refused as too deep.
We had guessed that this needed a new reason for a refusal. It does not: gateways of 0.3.0 already send those again. A shorter prefix of a run is always safe to vote for.

**What it cost.** Locks that are dormant when they are counted, and funded later, escape the limit.

**The tests** are `a_batch_that_pays_a_crowded_payee_…` and `locks_that_can_never_settle_crowd_nobody`, in [`abandoning.rs`](../../crates/sim/tests/traps/abandoning.rs).
The tester's two scripts no longer show it, and its flood left the shop's slowest read at 1.2 s. Nobody has attacked this fix.

**A second reader,** a model, found that it breaks no rule of safety. But refused runs keep their places at the gateway, which holds up that client's other payments, and a gateway may count honest refusers as obstructing.
