# Z301: Disks that fail in turn count against a doubt as if they had failed at once

> 2027-01-08, `bab063bd`. **Open,** for validators with no anchor.

## How it showed

In the simulator, in [a review](../incidents/attacking-doubts-and-anchors.md). The documents said that seven validators survive two old or lost disks *at once*. Validators 0, 1, 2 and two liars certify a payment, and withhold it.

1. Validator 0 reboots on an old disk, and doubts. It cannot reach validator 1, so it waits.
2. Validator 2 loses its disk, and tells 0 so. It is cut off from 0, recovers, and gets the lock back from 1.
3. Validator 1 reboots on an old disk, and reports to 0 in doubt, with no lock.

Validator 0 now misses nobody, joins, and votes for a rival. At no time had more than two forgotten.

## The cause

An excuse, or a report in doubt, stands until its peer answers again, and a doubt has no time limit. So the bound is on the disks that fail in the course of one doubt. That is also what the model checks: its budget is a total.
By the same steps, 18 of 100 could fail two at a time. That was not run.

## Why it is open

A doubter would have to show that all those answers were true at one moment, by asking everyone a second time. The second answer must prove that the peer has not joined in between.
A position does not, since the same backup can be restored twice. So it needs a number that is new for each start, on the wire, and a change to the model. That was not built. The documents now give the true bound.

## Tests

`a_doubter_does_not_excuse_a_peer_for_a_loss_that_it_has_since_recovered_from`, in `traps/doubts.rs`, is expected to fail. The test before it takes the same steps without the excuse, and validator 0 waits.
