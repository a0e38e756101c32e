# Z1012: Two failing syncs end a validator with no reason

> 2027-01-09, `619b9194`. Rank 3. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** Of the 22 syncs that were failed in a start with no store, two end it with only "error: Input/output error (os error 5)". No path or advice is given.
- **Promise.** D28 ("which says so"), D91 ("its last line says what to do").
- **Cause.** `crates/node/src/archive.rs:32-33` passes on a bare `io::Error`. **The tester's idea for a fix.** `lantern_store::Error::of`.
- **Control.** With its store, all ten say "the disk failed".

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1012_failed_sync_gives_no_reason.py) shows it.
