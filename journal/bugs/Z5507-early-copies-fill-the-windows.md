# Z5507: Early copies of transfers fill gateways' windows as an outage begins

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model that measured the limits of 0.3.0.

W --trial drag=25000 --pause 2:8 --series, at 16,000

In its second second, one run's pools gained 15,000 copies, and those were batched. The validator then worked through them first.
**Cause**, as read: `Gateway::is_busy` says "no backlog" while the quorum is overdue, and siblings do not yet announce what they hold.

| | Shipped | `slow_pulse`: busy while the quorum is overdue or slow |
|---|---|---|
| Batched for each | 1.24; 1.25; 1.26 | **1.16; 1.16; 1.15** |
| The drain's second second, of 40,000 | 27; 19; 25 | 33; 30; 32 |
| Its first second | 11; 5; 23 | 7; 10; 5 |
| p99 | 11,141; 10,617; 9,699 | 9,306; 9,175; 9,306 |

The first second is still lost, so J19 stays open. After short pauses the switch saved no copies.

**What failed:** `quorums_lag` stops locks from ageing while all gateways wait. It cut collectors' batches by two fifths after pauses, and changed neither p99 nor a drain. `repeat_wait` and `apart` are untried.

These runs are of ten cores of a busy machine. `slow.py` is the tester's rig, which takes slices of a core from validator 0 of the lab. `W` is a wide-area scenario under it, `S` is `solo` at 150,000 a second, and `A` is seven validators of which two are `worst`. The switches were a trial patch.

**Fix.** A gateway's pulse says that it is busy once a batch has queued for 200 ms. And wallets put off their later copy while every gateway ails. [The decision](../decisions/dips.md#copies) has the figures.

**What it cost.** While every gateway's batches are late, a starved gateway's wallets find no spare.

**Tests.** `a_gateway_whose_batches_are_late_invites_no_copies`, in `gateway-rules/tests/gateway/shedding.rs`, and one of an outage in each SDK's rules.
