# K12: A store went 31% over its budget

> 2027-01-02, `848d9f4`. **Partly fixed.**

## How it showed

Outside testing saw 5.5 MB in a store with a budget of 4 MiB, once, while its syncs were stalled. We did not reproduce that run. Three deliveries of 4,000 transfers take a store over a budget of 1 MiB every time.

## The cause

The pruner looks at the disk after records have been written, and relies on margins of 1/8 for old log and 1/32 for the rest. A burst can be larger: one record is up to 1.3 MB, and all that waited for a stalled sync is written at once.
By reading, the burst does not grow with the budget, and the default's least margin is 512 MiB.

## The fix

What waits for a sync now counts towards the budget before it is written, so a stalled disk hides nothing.

**What is left.** The budget is still checked only after a record has been accepted. One record, or what comes between two checks, can exceed the margin of a budget of under about 40 MiB.
To refuse by size, the rules would have to know the room in bytes. A validator that the others need also [goes beyond its budget](K8-full-validator-waits.md) on purpose.

## What it cost

Nothing.

## Tests

`a_disk_that_hangs_does_not_hide…` in `validator/faults.rs` has the stalled disk, and failed without the fix. `a_burst_does_not_take_a_small_store_over_its_budget` in `validator/budget.rs` is expected to fail.

## The independent attack

By reading only. The count is raised before the log's thread can lower it, and is back at zero after the last sync, so it cannot keep a validator from voting once its disk answers. We found no harm.
