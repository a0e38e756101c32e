# Z2270: A stale row lets `anchor enrol` skip its check. With one liar, a slot gets two receipts

> 2027-01-09, `ca34c403`. Rank 1. **Open.**

A model found it, as a tester of real processes.

**How it showed.** A key moves from anchor A to B with `--lost`. Later A's key file is restored, a `leave --lost` reaches no peer, and `enrol` in A is accepted. B's standby then votes too.

**The cause.** By reading, `leaving_to_follow` looks for a later enrolment only if the row is empty or left.

Nobody has tried to fix it. [Its script](../../check/open-bugs/validators/z2270_stale_row_skips_the_enrolment_check.py) is run by hand. CI has no test of it.
