# Z5402: Two lost stores, 13 s apart, end a network of four for good

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester, while it traced why `scenarios/every-fault.toml` stalled for good.

**How it showed.** Validator 0 lost its store, and was restarted once. Validator 1 lost its own 13 s later. Both were still `recovering` after 90 s, and nobody could pay. 0.2.0 bore that.

**The cause.** [Z5400](Z5400-a-restart-costs-a-second-grace.md) stretched the first recovery past the second loss. Two lost stores among four are more than `f`, and no safe rule ends that.

**The fix** is that of Z5400, at no further cost. Losses that are closer together than one recovery still end a network of four.

**The test** is `two_stores_that_are_lost_in_turn_both_recover`, in `sim/tests/traps/graces.rs`.
