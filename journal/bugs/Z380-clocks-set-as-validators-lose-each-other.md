# Z380: Slow clocks that were set as validators lost each other stopped payments

> 2027-01-08, `635bbfac`. **Fixed.**

## How it showed

Seed 140 of the simulator with anchors broke P5: a payment did not end while gateways reached every validator and no validator reached another. It needs no anchor. Clocks had been slow by more than Δ, and were set right
just as the links between validators broke. Validators then answered `Early` to every batch until those links came back. No money was lost, and no answer was false.

The calm was first changed to set clocks five seconds sooner, so that the seed passed. That hid the bug, and is undone.

## The cause

The rules never see a time that is over Δ past what an honest peer has shown. A clock that jumps forward is therefore believed only once `f + 1` peers have answered again. The validator kept asking, but it can use a relay only
when a gateway offers one. Gateways did so for `NotReady`, for `Busy`, and for votes that showed a validator to be behind, but not for `Early`.

## The fix

A gateway offers a relay to a validator that answers `Early`. The readings that come through it are signed and matched to their questions as before, so the limit on time is unchanged.

To let a validator believe its own clock once its readings are old was not tried: a fast clock that is cut off looks just the same, and would vote on batches of the future.

## What it cost

One offer, at the usual interval, to each validator that answers `Early`. A gateway whose own clock is fast makes them in vain. A validator relays only to peers that are silent, and a liar could already get an offer with `NotReady`.

## Tests

`slow_clocks_that_are_set_as_validators_lose_each_other_stop_no_payment`, in `traps/relaying.rs`, drives a real gateway. It and seed 140 failed without the fix, and pass with it. It also checks that, with no relay, a validator still
refuses to go by its own clock. The planted bug `no-relay-for-a-clock-that-is-held-back` takes the fix out.

## The independent attack

None yet.
