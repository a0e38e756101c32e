# Z2271: A key file whose anchor was left on `619b9194` can vote after the upgrade. With one liar, a slot gets two receipts

> 2027-01-09, `ca34c403`. Rank 1. **Fixed.**

A model found it, as a tester of real processes.

**How it showed.** The key moves on `619b9194`, and all upgrade. A standby with the first key file starts while the validator reaches no peer. The script's control shows it too.

**The cause.** Probably that build tells no peer of a leaving, and no upgraded start does so later.

**The fix.** No key file from that build starts. Leaving and enrolling again dates the current file, and the leaving bars every other, also on 0.2.0. The note in the anchor's table, which stood in for that date (Z1721), is deleted.

**What we rejected.** Barring such a file only once peers show a later tenure fails, since a standby signs its own, greater one before it is shown any. Letting it make only plain restarts would stop a validator at its database's next failover, and not at the upgrade.

**What it cost.** One recovery for each such key, at the upgrade.

**Tests.** `a_key_file_from_before_ids_runs_only…` in `cli/tests/anchor/tables.rs`. The tester's script needs a build of `619b9194`, and was not run again: its upgrade would now stop at this refusal.
