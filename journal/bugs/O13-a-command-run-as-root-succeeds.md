# O13: A command run as root succeeds, and the validator then says "the disk failed"

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** `lantern init`, or `lantern recover` on a damaged store, is run without `runuser`. It exits with 0, and leaves files that root owns.
The service exits with "the disk failed at …: Permission denied; check the disk". For that line the guide says "If in any doubt, replace it".

**Promise.** D91 (its last line says what to do).

**Cause.** No command compares its user with the owner of the key or the store. crates/store/src/error.rs:57 takes any other error for a failing disk.

**Repeated** 4 of 4.

Control: as the service's user, it votes.

**The tester's idea for a fix.** Refuse to write to a store as a user that does not own the key. Give `EACCES` its own message.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/o13-a-command-run-as-root.sh) shows it.
