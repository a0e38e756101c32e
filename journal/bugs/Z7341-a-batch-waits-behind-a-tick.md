# Z7341: The batch that wakes the rules waits behind a tick

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model that read the driver, for Z5501.

**Cause.** Under load, a tick waits for the next batch to wake the thread. But the driver then looked at the clock before the queue. So every tick held up a batch, and a tick takes as long as several batches.

**Fix.** A tick that is due runs once the queue is empty, or when it is 5 ms late.

**Cost.** On a thread that is never idle, ticks are 5 ms further apart. A tick that has begun is still not interrupted.

**Test:** `a_tick_that_has_just_come_due_lets_work_go_first_and_a_late_one_does_not`, in `node/src/drive/tests.rs`.
