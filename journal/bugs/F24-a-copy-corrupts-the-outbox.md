# F24: a program that copied its own folder corrupted the outbox

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** Two Python processes paid from one folder, and a thread of one copied the folder. Calls failed with I/O errors, unpaid bills were called settled, and the outbox ended corrupt.

**Cause.** SQLite's locks are POSIX record locks. A process loses them all when it closes any handle on the file. The other process then rolled back a journal that was in use.

**Fix.** Every use of the outbox also holds `flock` on a file beside it, which belongs to its own handle. The file is opened anew each time, since forked processes share a handle's lock. The bundled SQLite has no locks of that kind on the file itself that the old ones would respect.

**Cost.** Four system calls for each transaction, and one more file in the folder.

**Test.** `copying_a_folder_does_not_let_two_processes_write_at_once`, in `crates/client/tests/sdk/backups.rs`.
