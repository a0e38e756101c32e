# Z4722: A write of the send log whose caller was dropped could land after the next

> 2027-01-10, `5c85fcde`. Rank 2. **Fixed.**

**Found by** reading, on the trail of [a flaky test](../runs/flaky-tests.md). No real process was seen to do it.

**Cause.** A thread writes the log and its witness, and goes on if its caller hangs up. The next write did not wait for it. Had it stalled, it could have set the witness's marks back, or put an older run in place of a newer. A later start would halt for no reason, or take a disk that had gone back to that mark for whole.

**Fix.** The thread holds a lock, which the next write takes first.

**Test.** `a_write_whose_caller_was_dropped_ends_before_the_next_begins`, in `merchant/src/send_log.rs`.
