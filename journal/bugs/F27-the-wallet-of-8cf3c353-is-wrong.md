# F27: The wallet of `8cf3c353` is wrong after a thaw

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** Its payment times out, and another device opens a lane. Its `finish` and every repeat exit with 3: "the payment's slot is settled ... do not pay again". The shop has nothing, and never will.
While a closed lane holds money, it pays nothing, and says that the funds may be "frozen for good". The new wallet pays. In one run, it also mended the old folder, and paid the id once.

**Promise.** D168 and D49.

**Cause.** That release takes every slot below `next` for settled. It also stops at the proof of a contest in a closed lane.

**Repeats.** 3 of 3 runs. **Control.** With no thaw, `finish` pays the shop.

**The tester's idea for a fix.** Narrow D168, and tell users to upgrade every device before a thaw.

Nobody has tried to fix it yet. The fault is in that release's program, so no test of this build can show it.

This is also U16.
