# A6: A standby that never voted, and one emptied row, stop four validators

> 2027-01-09, `619b9194`. Rank 2. **Fixed in version 2.**

**Since [lineups](../decisions/lineups.md), on 2027-01-10.** A process that a claim has replaced doubts, and is not lost. So count b admits it and the doubter together. `a_replaced_process_and_a_doubter_of_four_need_nobody` passes. A network has this bug until it opens version 2.

The rest of this page is from before lineups.

## How it showed

A model found it, as a tester of `619b9194`, from seed 855906. A standby tells its peers of itself, and is stopped. The row is restored, so the old process recovers. Another validator's row is emptied, so that one doubts. Every disk is whole.

## The cause

The recovery needs three voters. The doubter needs three reports, and one that recovers gives none. It is not the circle of [A10](A10-a-restart-during-a-recovery.md).

## Why it is open

The cure would be to let the replaced process doubt, or report to doubters. That was weighed, and not built. Nobody can tell that the standby never voted, or that the doubter's disk is whole.
If both are false, they were a payment's only honest voters, and today's wait becomes a double spend.

`lantern trust` for the doubter ends the wait.

## A check of that argument

A model that did not write it read it against the code. **It does not prove that this wait is needed.**

It does show that the cure is unsafe with no further evidence. If the standby voted, the doubter's disk is old and one peer lies, a rival can be certified.

But here it can be told that the standby never voted. Among four, it joins only after all three peers have logged its fence and reported. In the test's schedule none has: when it is stopped, each peer's fence is still 0.
Two of them vote on whole logs, and at least one of those is honest. So if both said that they never reported for that fence, and never will, the old process would have nothing to recover. No message says that today. The wait is a gap in the protocol, and stays a bug.

## Tests

In `traps/circles.rs`: `a_replaced_process_and_a_doubter_of_four_need_nobody`, which is expected to fail, and `a_word_about_the_doubters_disk_ends_that_wait`.
