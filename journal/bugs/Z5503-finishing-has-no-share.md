# Z5503: Under attack, finishing takes up to a third of a slow validator's capacity

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model that measured the limits of 0.3.0.

It took **16 to 35%** of the slow rules' thread, against 6% in calm. Most of that is the validator's own work as a holder and a collector, which no quorum needs. In one run, finishing a hostile transfer cost it about 5 µs, and a payment 0.65.

**Cause**, as read: `budget`, in `finish/pacing.rs`, still allows three quarters of 2,048 a period beside a queue of 200 ms. Ticks are free in the fair queue. And `Debts::repay` forgives what the median peer owes, which hostile senders raise.

**Cure tried:** `busy_holder=64` caps a period while gateways wait. p99 went from 7,799; 1,081; 5,308 to 696; 328; **7,864.** Finishing's share hardly fell, so **the gain is not shown.** Reads still took seconds (Z702).

These runs are of ten cores of a busy machine. `slow.py` is the tester's rig, which takes slices of a core from validator 0 of the lab. `W` is a wide-area scenario under it, `S` is `solo` at 150,000 a second, and `A` is seven validators of which two are `worst`. The switches were a trial patch.

No fix has landed, and no test in CI shows it.
