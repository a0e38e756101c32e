# Z1005: One bad bit in the watermark deleted the whole log

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Every record was whole, and the witness vouched for them. With one peer down, payments stopped.

## The cause

The watermark has no spare, and any damage emptied the store.

## The fix

It is restored from the witness, which holds the same count. The log is then held against both, as always. A second copy on the disk would have added a write to every vote. With no witness, the log is [kept](../decisions/salvaging-a-store.md), and recovers.

## What it cost

Nothing. After a reboot it takes a recovery, even with an anchor, whose row is read only later.

## Tests

`a_damaged_watermark_and_bad_sectors_under_what_has_a_copy_do_not_cost_a_validator_its_votes`, and `a_log_that_has_lost_its_watermark_and_its_end_recovers`.
