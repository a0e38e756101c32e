# Z666: Python said `signed=False` of a list that was partly paid

> 2027-01-08, `031a41dc`. **Fixed.**

## How it showed

A refused argument raised before the outbox was asked. A repeated list with one bad row thus said that nothing was signed, which invites paying under new ids.

## The fix

Those errors ask the outbox about every id of the call.

## Tests

`test_a_malformed_repeat_does_not_say_that_nothing_is_signed`.
