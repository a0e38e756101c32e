# O9: A full file system ends the process under load, where the guide says that it waits

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

**What happens.** Another program fills the file system for 10 s. A nearly idle validator says `full`, and votes again by itself. Under load it exits with 1, and the unit does not restart it.
So one guide's two sentences are each true by chance. Nothing was lost.

**Promise.** docs/operating.md "If the file system itself is full, it waits until you free some space". B7 and R1: it never comes back once the fault has ended.

**Cause.** The pruner looks every 100 ms (crates/node/src/pruner.rs:25). A write before that gets `ENOSPC`, which halts (crates/store/src/error.rs:54-56). deploy/lantern-validator.service has `Restart=on-abnormal`.

**Repeated** 3 of 4 with one try in a run, and 3 of 3 with five.

Control: with 20 MiB left, it goes on.

**The tester's idea for a fix.** Exit with a code of its own for a full disk, and have the unit retry that. Or take the sentence out.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/operators/o9-full-file-system.sh) shows it.
