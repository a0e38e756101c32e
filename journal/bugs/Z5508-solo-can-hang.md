# Z5508: The lab's `solo` can hang after a backlog

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model that measured the limits of 0.3.0.

In two of twelve runs with reads and a tenth of a core, some payments never ended, once with no switch on. In that one the validator was idle.

**Cause.** A played gateway takes only whole votes. The genesis buys each busy sender the depth for four seconds of its payments. In a longer backlog the pool sent all that had gathered as one run, which the validator rightly cut short each time.
The first guess, of two batches that fund each other, was wrong: a new wallet's payment is held until its opening is certified.

**Fix.** The pool keeps each sender's open transfers within its depth. That costs one lookup for each transfer of a sender that has others open.

**Test:** `a_backlog_leaves_in_runs_no_longer_than_their_senders_depth`, in `lab/src/solo/pool.rs`.
It failed without the fix. With 93% of the rules' core stolen for 8 s, five runs of five left payments unfinished before the fix, four of them with a patience of 8 s and one of 20. After it, two of two ended, and their slowest payment took 7.6 s.
