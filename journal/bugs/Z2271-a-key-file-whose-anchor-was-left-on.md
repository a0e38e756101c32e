# Z2271: A key file whose anchor was left on `619b9194` can vote after the upgrade. With one liar, a slot gets two receipts

> 2027-01-09, `ca34c403`. Rank 1. **Open.**

A model found it, as a tester of real processes.

**How it showed.** The key moves on `619b9194`, and all upgrade. A standby with the first key file starts while the validator reaches no peer. The script's control shows it too.

**The cause.** Probably that build tells no peer of a leaving, and no upgraded start does so later.

Nobody has tried to fix it. [Its script](../../check/open-bugs/validators/z2271_a_move_before_the_upgrade_bars_nothing.py) is run by hand. CI has no test of it.
