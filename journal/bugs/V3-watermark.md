# V3: After a power cut, damage drops synced votes in silence

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

In outside testing, four records were synced, the power was cut, and one bit of the second was flipped. The log opened with one record, and no error.

## The cause

The count of synced records was itself synced up to 250 ms later. Damage above it looked like a torn write.

## The fix

`Log::sync` syncs the count before it returns, and the writer's timer is gone.

## What it cost

Two syncs for each commit, one after the other, so a vote waits for one more. On a busy shared disk, the median commit of 16 KB went from 2.4 ms to 4.2, in three alternating trials of the bare system calls. At 150,000 transfers a second on an idle machine, [the cost was lost in the noise](../runs/what-the-fixes-cost.md).

## Tests

`damage_to_a_record_that_was_synced_just_before_a_power_cut_is_noticed`.

## The independent attack

With the count's sync taken out, the test fails.
