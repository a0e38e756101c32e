# Z1002: A validator or a gateway hangs when its own logging blocks

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** Standard error is a pipe whose reader has stalled, as with a paused journald or log shipper. Once that is full, the validator's next line ("proposed a cut") blocks the rules' thread.
  It says `stuck`, and never votes until the reader returns. With one other validator down, payments stop. The script fills the pipe itself, in place of 64 KB of lines.
- **Promise.** N20 ("One that cannot write a line of its own logging goes on"), B7, R6.
- **Cause.** `crates/cli/src/output.rs:48` writes to `stderr` on the calling thread. Only a write that *fails* is handled.
- **Control.** The reader reads: 4,479 payments, and no stall.
- **The tester's idea for a fix.** Log through a bounded queue and a thread of its own, and drop lines when that is full. `halt` must not wait for it for ever.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1002_blocked_log_stops_a_validator.py) shows it.
