# Z7082: Processes that share a folder starve each other's markers

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the fix of [Z5203](Z5203-two-ids-one-transfer.md), which had brought it. No release has it.

**How it showed.** 32 commands with an id and a reference began at once in one folder. 28 timed out, after over 500 markers. 0.3.0 paid all in 1.2 s.

**The cause.** A payment may follow only its own marker, and only tasks of one process took turns. Each process took the slot after another's marker.

**The fix.** Processes take turns by a lock on a file, from the marker until the payment is stored. Only speed rests on it, so a paused holder is waited for during three quarters of the timeout.

**The cost.** Such payments from one folder go one at a time, at two round trips each.

**The test** is `processes_that_share_a_folder_pay_one_marker_each`, in `client/tests/sdk/markers.rs`. Before the fix, six payments took 22 transfers.
