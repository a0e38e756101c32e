# Z604: With `trust_disk`, an anchored validator voted before any peer knew of its anchor

> 2027-01-08, `e9f4cdf5`. **Fixed.**

## How it showed

A review of [tenures](../decisions/tenures.md) found it by reading, and played it in the simulator. A newly enrolled validator doubted its disk, and joined on its operator's word with no answer about tenures. No peer would have barred an older key file.

## The fix

With an anchor, it also waits until `n − f − 1` peers hold its tenure. An ordinary restart needs as many.

## Tests

`a_trusted_disk_votes_with_an_anchor_only_once_peers_know_of_that`, in `traps/tenures.rs`, and a planted bug.
