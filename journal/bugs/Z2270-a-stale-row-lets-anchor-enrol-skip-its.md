# Z2270: A stale row lets `anchor enrol` skip its check. With one liar, a slot gets two receipts

> 2027-01-09, `ca34c403`. Rank 1. **Fixed.**

A model found it, as a tester of real processes.

**How it showed.** A key moves from anchor A to B with `--lost`. Later A's key file is restored, a `leave --lost` reaches no peer, and `enrol` in A is accepted. B's standby then votes too.

**The cause.** By reading, `leaving_to_follow` looks for a later enrolment only if the row is empty or left.

**The fix.** A row excuses that check only for a key that has never left an anchor. A tenure does not name its anchor, so after a move no row shows that it is the current one.

**What it cost.** To restore a key file from before its enrolment, a key that has ever moved must leave first.

**Tests.** `a_stale_row_does_not_let…` in `cli/tests/anchor/leaving.rs`.
