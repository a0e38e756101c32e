# Z761: A copy that joined before peers heard of an enrolment goes on voting

> 2027-01-08, `fd5e0d41`. **Open.**

## How it showed

By reading, and then in the simulator. A key is enrolled, but its process has not yet told enough peers. A copy of the older key file recovers meanwhile, and votes.
The anchored process later joins, and both vote. Nobody lies. An enrolment that waits for upgraded peers leaves longer for this.

## Why no design seems to close it

This argument is model-labelled. Take the anchored process A, and the copy A′, which peers can no longer reach once it has joined.

- A′ sees what it would had the key never been enrolled, and had lost its disk. It must vote, for as long as a validator with no anchor may vote without reaching its peers.
- A and the peers see what they would had A′ died after joining. A must then vote, or a dead copy would shut the key out for ever.

Leases from peers would close it, at the price of trusting clocks for safety. So would a change of key. Short of those, a peer that reaches A′ could show it the enrolment and stop it. That is not built.

## A second opinion

Another model, which wrote none of this, read the argument and the test. Its verdict is model-labelled: **the argument is sound on its premises, but does not show that no design can close this.**

It does show that A′ cannot be stopped once it has joined. D25 makes it vote with no peer in reach, and a hostile sender brings it no news. But two premises are choices.

- **That A must vote with nobody's help.** Peers remember the recovery of A′, and A asks them before its first vote. If they show one that A did not make, A could wait until its operator says that the copy is gone.
  A dead copy then costs one command, as a doubt does, and not the key.
- **That enrolling ends before peers hear of it.** If the command first had to tell as many peers as the first start does, the copy in the test would be barred.
  What would be left is a copy that began before the command ended.

Neither was built or modelled, and copies that are still recovering would need care. So this stays an open bug, and is no proved limit.

## Tests

`an_enrolment_stops_a_copy_that_joined_before_peers_heard_of_it`, in `traps/tenures.rs`, is expected to fail.
