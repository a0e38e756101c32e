# Z3204: A slow anchor is reported as a slow disk

> 2027-01-09, `806db036`. Rank 3. **Partly fixed.**

A model found it, as a tester of real processes.

**How it showed.** With anchors paused, `lantern status` showed 891 ms of "log sync", while a sync took 2.4 ms. The dashboard never named anchors.

**The cause.** That stage ends when the vote is released, which also waits for the anchor.

**The fix.** The alert `AnchorSlow` stands beside `DiskSlow`. The stage is called "sync or anchor", and the dashboard draws the anchor's time beside the sync's. To split the stage would change the wire.

**Tests.** None.
