# U40: With its log in files, a reboot halts the treasury

> 2027-01-09, `619b9194`. Rank 3. **Open.**

**Found by** a model, as a tester of `619b9194`, among the limits that the documents admitted.

**How it shows.** Payouts wait until an operator resumes, or one instance waits for the other. With a table, every request gets 503 while that is out of reach.

**Why no fix is possible.** A machine that boots from a snapshot reads just what it would after a plain reboot. To sign in the second case is to sign in the first, and so to send a payout that was cancelled ([Z50](Z50-snapshot-of-the-whole-machine.md)).
Likewise, a log that cannot be read, in a table or at another instance, may hold a cancellation that the books have lost.

**Test.** `a_service_with_its_log_in_files_signs_after_a_reboot`, in [`machines.rs`](../../crates/merchant/tests/service/machines.rs), is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since a mark of the log that validators kept would tell a reboot from a snapshot, though the wait for a log that is out of reach is sound.
