# Z606: A peer on an old disk acknowledges an enrolment

> 2027-01-08, `e9f4cdf5`. **Fixed.**

## How it showed

A review of [tenures](../decisions/tenures.md) found it by reading, and played it in the simulator. Of seven, two lie. Peer 1 acknowledges an enrolment, loses its disk, and recovers without hearing of it. Peer 2's disk then goes back to before that recovery.
It acknowledges while it doubts, and cannot show that 1's answer has lapsed. So the validator joins with one honest holder, where the argument needs two. An older key file that misses peer 2 recovers, and both vote.

By reading alone, a replaced process that is restarting could answer as peer 2 does. And a doubter's answer about tenures, unlike its report, is not tied to one moment, so old disks count against it even if they come in turn.

## The fix

The first joining with an anchor counts a doubter only if at most `m` peers have not answered. It then logs that the enrolment is *established*, and later starts count doubters as before.
To count none at all would deadlock an enrolment beside a reboot of all. With nearly all, `f + 1 - m` disks must go back to hide a lost one: three of seven.
That many at once defeat any doubt. Here they may also come in turn, during that first start.

## Tests

`an_old_disk_hides_no_lost_one_from_an_enrolment` and `an_enrolment_and_a_reboot_of_all_do_not_wait_for_each_other`, in `traps/tenures.rs`, each with a planted bug. The model has one old disk beside one lost.
