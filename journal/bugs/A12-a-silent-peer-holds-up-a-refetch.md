# A12: One silent peer kept a validator with a damaged blob `loading`

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. One peer of three was paused. The blob never came, and payments stopped.

## The cause

It waited 5 s for every greeting, and sent no heartbeats meanwhile. The good peers hung up after 4 s.

## The fix

Each connection's heartbeats begin once it is greeted. They have a thread of their own, since hashing a large state would have silenced them in the same way.

## What it cost

A silent peer still delays each attempt by 5 s.

## Tests

`a_paused_peer_does_not_hold_up_the_blobs_that_replace_damaged_ones`.
