# Z1720: After a move on this build, 619b9194 takes the farewell for a copy, and does not recover

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

## How it showed

A model found it, while testing the fixes that followed `d4ce3c25`. After a move to another anchor, the validator went back to `619b9194`. It stayed `recovering`, and said that another process had run with no anchor.

## The cause

A farewell stands one past what its enrolment had cleared, so that older peers keep it. This build took that one off again, and the older one does not.

## The fix

That subtraction is deleted, and the next enrolment clears the farewell. `lantern anchor leave` logs the same clearance, in case the older build makes the first start.

## What it cost

Nothing. If the store is also lost before that first start, the older build needs `--alone`.

## Tests

`an_enrolment_clears_the_farewell_before_it` in `traps/rivals.rs`. Only the tester's script ran the older build.
