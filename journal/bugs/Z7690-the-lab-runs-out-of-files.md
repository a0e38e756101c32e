# Z7690: The lab runs out of files, and cannot judge a run that has stalled

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester. A stalled run of `every-fault` held 20,000 files by second 80, and ended in `Too many open files`.

**The cause.** Each read asks again until it is answered, and new ones keep coming due. A request takes a socket, and two more in a relay. A relay also kept the socket of a dialer that had hung up, for as long as its link was broken.

**The fix.** Reads share a sixth of the process's files, and wait for their turn, still timed from when they were due. A relay lets go of a dialer that hangs up. The load also names payments that were told `receipt_expired`.

**The cost.** With 20,000 files, over 3,333 requests for reads wait in the lab, and not at the gateways.

**The test** is `a_run_that_stalls_is_judged`, in `lab/tests/scenario.rs`.
