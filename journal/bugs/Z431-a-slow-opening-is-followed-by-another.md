# Z431: An opening that settled late was followed by another

> 2027-01-08, `f2658f26`. **Fixed.**

## How it showed

It was found by reading. The treasury's opening seemed stuck, and settled just after the read that said so, as it may when a twin sends it too.
The treasury then opened a further lane, which cost a reserve and a new stake.

## The cause

A stuck opening asks the wallet's rules for a new lane. That wish was put to a later read, in which the lane had opened.

## The fix

A thaw ends if the read from which it would sign has passed the transfer that was stuck.

## Tests

`an_opening_that_settles_just_after_it_seemed_stuck_is_not_followed_by_another`, in [`thaws.rs`](../../crates/merchant/tests/service/thaws.rs).
