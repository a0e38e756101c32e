# Z1047: `roster fetch` says "up to date" on the word of one recovering validator

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** Roster 1 is open. A host is cut off, and its own validator has lost its disk. There `roster status` says "Roster 0 is open", where it said 1 before. `roster fetch` exits with 0: "network is up to date with roster 0".
So an operator whose validator cannot find its moved peers is told that its addresses are right. One liar could do the same.

**Promise.** R1, R3, N28 (a false stage), N29.

**Cause.** `Survey::take` needs only one answer, and counts one that does not vote (crates/cli/src/roster/survey.rs).

Control: not cut off, it says roster 1.

**The tester's idea for a fix.** Save what is proved, but fail unless enough voting validators answered.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/z1047_roster_fetch_needs_no_quorum.sh) shows it.
