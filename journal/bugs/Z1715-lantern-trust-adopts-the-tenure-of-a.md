# Z1715: `lantern trust` adopts the tenure of a standby that still runs, and two receipts for one slot verify, with no liar

> 2027-01-09, `d4ce3c25`. Rank 1. **Open.**

A model found it, while testing the fixes that followed `d4ce3c25`. This is its report, with that code's line numbers.

No anchors. Two of four validators reboot. Their standbys are started with no store, and wait in `recovering`. The operators run plain `lantern trust`, and their word is true: the disks are whole, and no standby has voted.
The standbys then join. **All six processes say `voting`, nothing is cut, and nobody gives way.** 15 s later, one slot pays 900,000.00 of 1,000,000.00 to two payees. I asked the validators for the votes directly, and `lantern verify` calls both receipts final.
With `one`, a single validator is trusted beside a dark peer, which returns. Its key signs rivals 7, 14 and 21 s after the standby has joined. Neither story has a race.
It also shows if the standby signs its tenure about a second *after* the trusted start (`probe.py trustwin`, one run).

- **Promise:** B4, B5, and "Both vote, until a peer has shown one to the other". This is not what is left of U2, since peers did show it, nor W39's wrong `trust`.
- **Older build:** d4ce3c25 shows it too, having no lookout. This is a hole in that fix. **Control:** with standbys that start after the trusted start, the validator gives way.
- **Cause:** `Safety::pass_over_rival` signs and logs the rival's *very* tenure. Both processes then own the same one, so neither has a rival. By the code, a restart does not end that.
- **The tester's idea for a fix:** sign a tenure that outranks the rival, and lodge it with the peers. A recovering standby then signs a greater one, so pass over only the tenures that the start was shown before it joined, and give way to any later one, whatever its `since`. Have `trust` say "end every other process first".

Deleting `pass_over_rival` was tried. A validator that is trusted after booting the wrong disk then has to recover, and both `a_copys_feed_does_not_stand…` traps stall. So a trusted start should lodge a greater tenure before it votes, which is not built. [Its script](../../check/open-bugs/validators/z1715_trust_adopts_a_live_standby.py) shows it.
