# Z633: A newcomer's consent let a replaced process vote twice

> 2027-01-08, `bd00dace`. **Fixed.**

## How it showed

A validator that recovers answers no roll call, but a newcomer did, while it knew of no successor. The security page gave this as a limit.

## The fix

It consents only once it has inherited the tenures.

## Tests

`a_newcomer_that_has_heard_nothing_lets_no_replaced_process_vote`.
