# Z1447: `/ready` did not say that peers bar the key

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

## How it showed

A model found it, as a tester of `d4ce3c25`. A validator started with a key file from before enrolment. Only its log said why it would never vote. `/ready` said `recovering`, or advised `lantern trust`.

## The cause

Those reasons were events, and no part of the validator's standing.

## The fix

The standing has all three: the key is enrolled, it has left, or a copy may run. The log and `/ready` share the words.

## What it cost

`/ready` of such a validator no longer begins with its phase. It is still 503.

## Tests

Three tests in `cli/tests/anchor` call `is_unready_for`, one for each reason.
