# Z606: A peer on an old disk acknowledges an enrolment

> 2027-01-08, `e9f4cdf5`. **Open.**

## How it showed

A review of [tenures](../decisions/tenures.md) found it by reading, and played it in the simulator. Of seven, two lie. Peer 1 acknowledges an enrolment, loses its disk, and recovers without hearing of it. Peer 2's disk then goes back to before that recovery.
It acknowledges while it doubts, and cannot show that 1's answer has lapsed. So the validator joins with one honest holder, where the argument needs two. An older key file that misses peer 2 recovers, and both vote.

By reading alone, a replaced process that is restarting could answer as peer 2 does. And a doubter's answer about tenures, unlike its report, is not tied to one moment, so old disks count against it even if they come in turn.

## Why it is open

To count no doubter would deadlock an anchored reboot beside unanchored ones, which wait for it in turn. Only the first joining after enrolment needs the stricter count, and the log does not record that joining yet.
The model of tenures has lost disks, but no old ones, and should have them first.

## Tests

`an_old_disk_hides_no_lost_one_from_an_enrolment`, in `traps/tenures.rs`, is expected to fail.
