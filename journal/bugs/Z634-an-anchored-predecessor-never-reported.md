# Z634: An anchored predecessor never reported to its successor

> 2027-01-08, `bd00dace`. **Fixed.**

## How it showed

The fix for Z760 looks tenures up by seat. So a predecessor took its successor for its own old key file. Beside `f` silent liars, payments stopped for good. It came only when the two changes met.

## The fix

What a validator holds for its own seat is not applied to its successor.

## Tests

`an_anchored_predecessor_reports_to_its_successor`.
