# Z635: Anchored validators and newcomers waited for each other

> 2027-01-08, `bd00dace`. **Fixed.**

## How it showed

Beside `f` silent liars, an anchored restart needed a newcomer to keep its tenure, and the newcomer needed its report. Two anchored newcomers waited for each other with no restart at all. Payments stopped for good.

## The fix

A newcomer that has inherited keeps tenures before it votes. One that turns back to its predecessors remembers that its own committee keeps its tenure.

## Tests

`an_anchored_restart_and_a_handover_do_not_wait_for_each_other_beside_a_silent_liar`, `anchored_newcomers_do_not_wait_for_each_other_beside_silent_liars`.
