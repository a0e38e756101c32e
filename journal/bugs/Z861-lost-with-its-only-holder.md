# Z861: Scenarios never sent again a transfer whose only holder lost its disk

> 2027-01-08, `f9f661e3`. **Fixed** in the lab. That it caused the failures of `every-fault` is not shown.

## How it showed

One run of `every-fault` on `995ceb6b` broke P5 and P6. Two crashed transfers never settled, and two payments of one sender were never confirmed. [It had failed so before](../runs/scenarios-after-the-last-fixes.md#every-fault).

## The cause

Both transfers were due in the second before validator 7's disk was damaged. We take it that no other honest validator had locked them, and [P6](../../check/promises.md) then asks that they be sent again.
That run did not record their holders, so this is not shown. A scenario's loads are told of no faults, so they never sent such a transfer again.

## The fix

[An earlier fix](../replaced-tests.md) was undone, since it could hide a failure to finish. Now a load sends the transfer again only if all of these hold, and says so:

- From Δ after it was locked, the first word of each honest holder, other than that it is joining, is that it is recovering.
- No honest validator that the load is connected to has it locked or settled.

[U58](U58-the-lab-hides-a-failure-to-finish.md) made both stricter.

## What it cost

One more question to a validator, for each crashed transfer that takes over Δ. The next run of `every-fault` passed, but lost no transfer, so it does not show the fix.

## Tests

`a_crashed_transfer_is_sent_again_if_its_only_holder_loses_its_disk` in `crates/lab/tests/scenario.rs`.

That test failed once on `19f462ff`: four lost transfers were never sent again. By reading, the load asked a holder only every Δ / 4, and a recovery that needs no grace can now be shorter than that. It now asks every Δ / 30.
