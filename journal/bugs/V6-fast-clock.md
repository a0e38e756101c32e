# V6: A clock that was once fast stops votes or checkpoints until that time comes

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

In outside testing, a clock that was a day fast for one second left a fence a day ahead. One that was fast for some turns left a cut that outranked all others, and a signature that shut out its signer's later ones. Those were also found as N5 and X3.

## The cause

Each of the three kept a time that only the local clock had vouched for.

## The fix

The rules' time is limited by the peers' ([N3](N3-fast-clock-remedy.md)), so none of those is made. A rank or a signature that lies in the future is also forgotten.

A recovery that *began* on a fast clock still fenced the future. If its fence is over a minute ahead of the clock, and peers confirm that clock, it now takes the fence again.

## What it cost

A fast clock can still delay a recovering or rebooted validator for up to a minute after it is set. If most reboot together on such a clock, it lasts longer ([Z281](Z281-all-reboot-on-a-fast-clock.md)).

## Tests

`a_clock_that_was_fast_for_a_second_does_not_end_a_validators_votes`, `a_clock_that_was_fast_for_a_while_does_not_end_checkpoints`, `clocks_that_were_ahead_in_turn_do_not_stop_checkpoints`,
`a_recovery_that_begins_on_a_fast_clock_ends_once_the_clock_is_set`, `a_fast_clock_costs_no_votes`, and `payments_go_on_after_a_clock_that_was_fast_is_set` on real processes.

## The independent attack

With the limit, the forgetting and the second fence all taken out, each of these tests fails but `a_fast_clock_costs_no_votes`, which guards against a harsher fix.
