# Z761: A copy that joined before peers heard of an enrolment goes on voting

> 2027-01-08, `fd5e0d41`. **Open.**

## How it showed

By reading, and then in the simulator. A key is enrolled, but its process has not yet told enough peers. A copy of the older key file recovers meanwhile, and votes.
The anchored process later joins, and both vote. Nobody lies. An enrolment that waits for upgraded peers leaves longer for this.

## Why no design seems to close it

This argument is model-labelled, and nobody else has checked it. Take the anchored process A, and the copy A′, which peers can no longer reach once it has joined.

- A′ sees what it would had the key never been enrolled, and had lost its disk. It must vote, for as long as a validator with no anchor may vote without reaching its peers.
- A and the peers see what they would had A′ died after joining. A must then vote, or a dead copy would shut the key out for ever.

Leases from peers would close it, at the price of trusting clocks for safety. So would a change of key. Short of those, a peer that reaches A′ could show it the enrolment and stop it. That is not built.

## Tests

`an_enrolment_stops_a_copy_that_joined_before_peers_heard_of_it`, in `traps/tenures.rs`, is expected to fail.
