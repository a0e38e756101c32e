# A16: After an emptied row, `/ready` says that the machine has booted

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** A running validator's row is deleted. No machine reboots. `/ready` says "its machine has booted, so its disk may have gone back", and advises `lantern trust` if the disk was not restored. It never names the anchor.
  The disk is not the question here: a standby may have voted. During a roll call `/ready` says only `joining`.
- **Promise.** N11 (refuted by "a false reason") and D32 (the true reason, the anchor included).
- **Cause.** `crates/node/src/admin.rs:120` has one text for every doubt (`crates/protocol/src/wire/parts.rs:230`). `admin.rs:118` has one for a restart and a roll call.
- **Repeats.** 3 of 3.
- **Control.** With the database stopped, `/ready` names the anchor.
- **The tester's idea for a fix.** Keep the reason for the doubt, and show it.
It needs PostgreSQL.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/a16-ready-gives-a-false-reason.py) shows it.
