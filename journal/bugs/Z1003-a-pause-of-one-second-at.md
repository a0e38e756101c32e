# Z1003: A pause of one second at an archive turns a receipt into a final `receipt_expired`

> 2027-01-09, `619b9194`. Rank 2. **Open.**

A model found it, as a tester of `619b9194`. This is its report, with that code's line numbers.

- **What happens.** Three validators have pruned a receipt, and the archive has it. A lookup gives 200. While the archive is paused for 1 s, or restarts, it gives 410 with `retry: false`, within 0.12 s. Afterwards it gives 200 again.
  A storm also had a 410 with no pruning at all (seed 6): three validators had installed checkpoints, and the archive, which held every receipt, was being rebooted and stalled. Seed 8 had another.
- **Promise.** R1 (a pause or a restart may cost time, never a right answer), D20 (by slot: in the log).
- **Cause.** `crates/gateway-rules/src/lookups.rs:303` ends on a quorum of denials, and waits 100 ms for the rest, or not at all for one whose link is down.
- **Control.** The archive is left alone: 200 each time.
- **The tester's idea for a fix.** A dark validator must not make it 503 for ever. But wait out `CALLER_TIMEOUT` for one that was lately heard, and set `retry: true` while any has not answered.

Nobody has tried to fix it yet. [Its script](../../check/open-bugs/validators/z1003_expired_while_the_archive_restarts.py) shows it.
