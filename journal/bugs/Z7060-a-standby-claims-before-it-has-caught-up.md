# Z7060: A standby on a slow link claims its seat before it has caught up

> 2027-01-10, `6b8a55a2`. Rank 3. **Partly fixed.**

**Found by** a model, as a tester of the fix of [Z5404](Z5404-the-grace-follows-the-catching-up.md), which had brought the early claim.

**How it showed.** Among six, with one dark, a standby started behind links of 40 KB/s. It claimed far from caught up. The running validator stopped, waited 16 s, and took its seat back. Every payment waited 25 to 28 s.

**The cause.** The seat counted as empty once its position had stood still for a second. A second with no answer at all passed for that, and so did an idle network.

**The fix.** `lives/joining/vacancy.rs` wants evidence: the feeds of over `f` voters have moved, and `r` voters that were asked a second after that know no later position of the seat.

**The cost.** A slow catching up claims after about 2 s, and not 1. On an idle network the grace again follows the catching up, as in 0.3.0.

**The test** is `a_standby_that_is_behind_benches_no_running_validator`, in `sim/tests/traps/graces.rs`. Z5404's own test had an idle network, and now has payments.

**A second fix.** A benched process now waits four times as long while peers do not call it, since the address then leads to the standby. `successions::nor_from_one_that_peers_call_and_that_is_slow_to_vote` tests that.

## What is left

The slow link was a wrong guess. In [the tester's script](../../check/open-bugs/nodes/z7060_a_standby_claims_before_it_catches_up.py) the validator's address leads to the first process all along, so nobody can ask the standby for a vote, and to take the seat back is right.
That takes the wait of 16 s and a grace, so beside `f` dark, payments wait 20 to 25 s. It showed in three runs of four. The fourth ended early, when the payment under way was confirmed just as the standby voted.
A shorter wait would fight a standby that a balancer calls only once it is ready.
