# Z4101: A start gave way to a standby that had long ended

> 2027-01-10, `d7d39224`. Rank 3. **Fixed,** before any release.

Seed 55, with `ANCHORS=1 TAKEOVERS=1`. A validator started on an old disk, after a standby had voted and ended. It was shown a position in the standby's life only six seconds later.
It took that for a successor's, and ended, so the seat was empty until a restart.

A position now counts as there at the start if its life's claim was, and this process has claimed none (`validator-rules/src/lives/joining.rs`). Only that seed shows it, and it has no trap.
