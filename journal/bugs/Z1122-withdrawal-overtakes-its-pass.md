# Z1122: A withdrawn transfer stayed in a sibling's queue

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

## How it showed

A model that tested `619b9194` read it in the code. A transfer that was passed to its home and withdrawn in one tick was still sent to validators.

## The cause

A tick's withdrawals are sent before its passes.

## The fix

A pass that was withdrawn later in the same tick is not sent.

## What it cost

A small table, in a tick that has both.

## Tests

`a_transfer_that_is_passed_and_withdrawn_in_one_tick_does_not_stay_at_its_home`.
