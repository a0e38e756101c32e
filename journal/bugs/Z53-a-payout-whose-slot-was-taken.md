# Z53: A restore drops a payout whose slot was taken

> 2027-01-02, `f5de1a1`. **Fixed.**

## How it showed
A payout was signed, and lost its slot. Restored books learned of the winner before its instance came back. The payout was in that instance's log, and got 404.

## The cause
A logged payout that could not have its slot was passed over, even if the books had no record of it.

## The fix
It comes back unsigned.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/two_logs.rs`: `a_payout_is_not_forgotten_because_its_slot_was_taken`, which fails with the fix taken out.
