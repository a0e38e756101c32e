# Z5502: After a dip, far gateways and busy senders wait longest

> 2027-01-10, `6b8a55a2`. Rank 3. **Partly fixed.**

**Found by** a model that measured the limits of 0.3.0.

After the dip, with `shed_peak`, gateways beside the slow validator had a p99 of 2.0 to 2.2 s, and far ones 3.8 to 5.2. All windows fell from 8,192 to under 4,000, and the far ones grew back later (`Flow::ended`). Busy senders are a tenth of the load, and were up to 83% of the slowest hundredth. Small committees repeat less (as read). No cure was tried.

These runs are of ten cores of a busy machine. `slow.py` is the tester's rig, which takes slices of a core from validator 0 of the lab. `W` is a wide-area scenario under it, `S` is `solo` at 150,000 a second, and `A` is seven validators of which two are `worst`. The switches were a trial patch.

**Since [a dip is no overload](../decisions/dips.md#what-gained-too-little),** far gateways' p99 was 3.0 to 3.7 s after a steady dip, beside 3.2 to 3.4 for near ones. To reopen windows at once gained nothing in the model, so it was not kept.

**What is left.** The tester's dip was three pauses, and that was not run again. A far gateway gets only one window through between two pauses, by reading. No test in CI shows it.
