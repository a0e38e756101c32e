# Z113: A service whose tail has brought back everything still says that it does not know

> 2027-01-02, `e8c6eb9`. **Fixed.**

## How it showed
The outside check's `merchant-old-machine` broke `D68/unanswered`. It repeats its requests before it resumes, and a pending payout got `catching_up` until the resumption. Every unknown id also got `may_be_forgotten`, for good.

## The cause
A log that had gone back always counted as a loss, whatever [its tail](Z50-snapshot-of-the-whole-machine.md) had brought back.

## The fix
No loss is noted if all of these hold (`send_log.rs`):
- The tail has a line that the restored log has too, byte for byte. So the snapshot is of this history.
- From there it has no hole, and it ends just at the mark of this folder's witness.
- No earlier loss lies in between. A start that finds one writes a break into the tail, since the lost positions may be used again.
- No earlier start was killed while it copied, and the books hold no more of the log than that.
- The tail was last written less than a minute ago. Otherwise the loss is noted as possible, until the operator resumes.

The treasury still halts, with a reason of its own. One machine cannot tell whether the log was meanwhile moved to another and used there. The last condition is for that, and what is left is [Z118](Z118-a-log-that-was-used-elsewhere.md).

## What it cost
Such a start reads the log's last 8 MiB once more.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_tail_that_brings_back_everything_leaves_no_record_in_doubt` failed before the fix. `a_tail_with_a_hole_hides_no_loss` and `the_tail_outlasts_one_turn_and_admits_what_a_second_has_dropped` show that a real loss is still admitted. The first failed with the break ignored.
The service's tests passed on both databases. The act passed with seeds 1, 2 and 3, and `-faulty dark`, but for the usual excuse of `P8/undecided`. A real service with 9 MB of log answered everything after a restore within its tail, and admitted the loss after one beyond it.

## The independent attack
With two instances on PostgreSQL it found [Z119](Z119-an-old-disk-forgets-an-instance.md), and it reproduced Z118.
The tail lacks the notes of absences too, which is [Z149](Z149-an-old-disk-brings-back-an-absence.md).

[Z118's cure](Z118-a-log-that-was-used-elsewhere.md#the-cure) later dropped the minute. Waiting payouts are still answered, and unknown ids get `may_be_forgotten` until the resumption.
