# Z5503: Under attack, finishing takes up to a third of a slow validator's capacity

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model that measured the limits of 0.3.0.

**How it showed.** Among seven, with two `worst` and hostile senders, finishing took 16 to 35% of a slow validator's rules' thread, against 6% in calm. Most of that was its own work as a holder and a collector, which no quorum needs.

**The cause.** Its budget still allowed three quarters of 2,048 a period beside a queue of 200 ms, and a collector went over all that it was handed. A first trial capped the holder at 64, and the share hardly fell.

**The fix** is `finish/share.rs`. While gateways wait, a validator lets other holders go first, takes little of what it is handed, and does the rest in proportion to what it settles.
That work fell from 13 to 24% of the thread to 7 to 12%. **No gain in p99 was shown:** see [the runs](../decisions/cheap-under-attack.md#3-finishing-has-a-share). Its votes on others' batches are as before, since quorums need them.

**The cost.** A transfer that only slow validators hold, and that no read waits for, takes up to a second longer. If all that hold a flood have a backlog, it is finished at a fiftieth of their payments, or 640 a second if that is more.

**The tests** are in `sim/tests/traps/finishing_share.rs`. The three of a slow holder or collector fail without the share.

**A second reader,** a model, [refused it as it stands](../runs/second-readings-of-0.4.0.md#finishings-share). It is safe, but 30,000 abandoned transfers at one slow holder took 39 s in the simulator, which breaks D5. That is [Z7560](Z7560-a-share-that-never-ends.md), and is fixed.
