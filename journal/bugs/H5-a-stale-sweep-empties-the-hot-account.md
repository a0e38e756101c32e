# H5: A stale sweep jams, and then empties the hot account

> 2027-01-09, `619b9194`. Rank 2. **Partly fixed.**

A model found it, as a tester of `619b9194`. An automatic sweep waited for the next run, and an older payout was approved meanwhile. The sweep then lacked funds, barred any other, and at last left 100 in place of 20,000.

## The cause

Its amount was fixed when it was stored, and never looked at again.

## The fix

An automatic sweep that would leave less than `sweep_down_to` is cancelled when its turn comes, and a new one is worked out. That costs a `payout.cancelled` event.
Storing a sweep only as it is signed was rejected: under load it would never fit in a capped run.

## What is left

A restore still drops an automatic sweep that is not yet signed, so its id gets 404. That now lasts one run. One that `619b9194` left awaiting funds is cancelled only once they come, so cancel it by hand.

## Test

`a_sweep_that_an_older_payout_has_passed_is_worked_out_again`, in [`treasury.rs`](../../crates/merchant/tests/service/treasury.rs).
