# Z1672: Beside `f` dark validators, a twin that never voted stops payments

> 2027-01-09, `1471fa41`. Rank 2. **Open.**

## How it showed

A model found it, as a tester of `1471fa41`. Of four validators with no anchors, one was dark. A second process with another's key ran for 12 s, and never voted. The validator gave way, and after a restart its recovery waited for the dark one.

## The cause

[The fix of U2](U2-a-twin-goes-unnoticed.md) brought it. A tenure does not show whether its process joined.

## Why it is open

If the dark peer is only cut off from the validator, the twin has joined, and may have certified a payment with it and a liar. The validator sees the same, so only its operator can say. No other model has checked that argument.

The fix of U2 stays, since two voters were worse. A doubt in place of the recovery was weighed: it needs the operator too, and `trust_disk` would end it unasked.
`lantern recover --accept-loss` and `lantern trust --despite-loss` give that word, and keep the whole store. The guide now says so, and `/ready` of a process that has given way points there.

## Tests

In `traps/rivals.rs`, `a_twin_that_never_voted_stops_no_payment_beside_a_dark_validator` is expected to fail. The test after it shows the way out.
