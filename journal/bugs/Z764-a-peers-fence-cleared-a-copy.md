# Z764: Enrolling cleared a copy that began before a peer's fence

> 2027-01-08, `31cf71dc`. **Partly fixed.**

## How it showed

In judging the first of [Z761's limits](Z761-a-copy-that-joined-first.md#the-limits), and then in the simulator. `lantern anchor enrol` cleared the store's whole fence, which any peer's reboot raises.
So a copy that had recovered while the store still ran was passed, though every peer showed it. Nobody lies.

## The fix

The command clears only up to the fence that began the store's incarnation.
The price: on `8cf3c353` a store may have taken a later fence of its own. If upgraded peers reported for that, its enrolment needs `--alone`.

## What is open

A recovery that began on a fast clock keeps that incarnation, though its fence falls. A copy that begins before that time is cleared as before. The command could use the log's own tenures where it has any.

## Tests

In `traps/tenures.rs`: `a_peers_fence_does_not_clear_a_copy`, with a planted bug, and `an_incarnation_from_a_fast_clock_does_not_clear_a_copy`, which is expected to fail.
