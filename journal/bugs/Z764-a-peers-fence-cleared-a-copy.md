# Z764: Enrolling cleared a copy that began before a peer's fence

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it at `31cf71dc`, in judging the first of [Z761's limits](Z761-a-copy-that-joined-first.md#the-limits), and then in the simulator. `lantern anchor enrol` cleared the store's whole fence, which any peer's reboot raises.
So a copy that had recovered while the store still ran was passed, though every peer showed it. Nobody lies.

## The first fix

The command cleared only up to the fence that began the store's incarnation.
The price: on `8cf3c353` a store may have taken a later fence of its own. If upgraded peers reported for that, its enrolment needs `--alone`.

That left a hole. A recovery that began on a fast clock keeps that incarnation, though its fence falls. A copy that began before that time was cleared as before.

## The fix

The command clears nothing. It had been writing an operator's word that no operator gave, dated by a clock that nobody checked. The log's own tenures already clear its own fences, and peers' clocks bound those.
The price: a store that rebooted or recovered on `8cf3c353` beside upgraded peers needs `--alone` to enrol.

## Tests

In `traps/tenures.rs`: `a_peers_fence_does_not_clear_a_copy`, and `an_incarnation_from_a_fast_clock_does_not_clear_a_copy`, which had been expected to fail. Both catch the planted `a-peers-fence-clears-a-copy`.
