# Z261: A download that was put off let two old disks spend twice

> 2027-01-03, `8c79882`. **Fixed.**

## How it showed

In the simulator, with ten validators and the default waits, in an attack on the fix of [Z252](Z252-a-report-that-needs-a-checkpoint.md). Four honest validators and three liars certified a payment. Two of the four rebooted on old disks, and one was dark.
The last reported at once, but its feed needed a checkpoint. The liars hid theirs and one honest peer had missed it, so only `f` showed it. Its download took 5 s. The two joined without the lock after 13 s, and **the money was spent twice.**

## The cause

They had missed enough for a large log, which used to start the download at once. The fix of [Z201](Z201-each-install-begins-the-doubt-again.md) put it off until 10 s. A checkpoint that at most `f` peers show then gets only 3 s.

## The fix

The fix of Z201 is undone. To put off only what more than `f` peers show would not do, by reading: liars can show a checkpoint, and stop when it is needed.

## What it cost

Z201 is open again. With a small log this schedule spends twice as it always did, and so it does with a download of 20 s. That is [Z262](Z262-a-prompt-report-that-cannot-be-followed.md).

## Tests

`old_disks_give_no_second_receipt_when_liars_hide_a_checkpoint_and_the_log_is_large`, in `traps/reboots.rs`, gave a second receipt with the fix of Z201 in. It ends with the first payment settled. The case was not run on real processes.

## The independent attack

An independent model found the undoing complete. The rules for starting a download are those of `3287250`, but for what Z252 adds, and no document still promises the fix of Z201.

In the simulator, 40 schedules of this kind varied the log, the time of the download (0 to 20 s) and a pause. Nine spent twice with the fixes of Z252 and Z263 switched out, which leaves the rules of `3287250`.
Seven of those nine still do, and no other. They are [Z262](Z262-a-prompt-report-that-cannot-be-followed.md). No real process was run.
