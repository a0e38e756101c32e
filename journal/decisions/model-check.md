# Checking every state at n = 4

> 2027-01-01, `ef23ae3`. **Holds.**

**The problem.** The simulator samples schedules. The dangerous ones here need eight to fifteen steps in one exact order.

## What made it small enough
- *Stateright's actors, with a network of messages.* Not tried: every subset of messages in flight is a state. Each request
  is safe to repeat and every reply waits for the disk, so one atomic step, enabled for ever, covers the same behaviour.
- *The liar has no state.* It has signed everything. Two honest votes are a certificate.
- *No free clock.* Only fences tell times apart, so time moves on when a disk is lost.
- *Liveness as an invariant.* In every state, a fixed healing procedure (follow, then finish, with the liar silent) must settle
  all that is owed and leave no lock that a read would wait for.

The first checkpoint model had separate steps to compute and to sign, and kept every signature. It did not finish in a minute.
Signing at once only helps the attacker, and signatures on a state that is already a checkpoint add nothing. It then took 3 s.

| Scenario | States | In CI |
|---|---|---|
| Rival runs, and money spent on arrival | 8,635 | yes |
| A crash | 10,182 | yes |
| A lost disk | 53,340 | yes |
| A lost disk, and three rivals | 98,651 | yes |
| Two lost disks, one after the other | 35,738 | yes |
| A read of money spent on arrival | 101,120 | yes |
| A read of an equivocator's payee | 161,740 | yes |
| A read and a lost disk | 263,485 | yes |
| A read, a lost disk and three rivals | 491,083 | yes |
| Checkpoints of two transfers, restarts, a lost disk | 687,174 | yes |
| A crash and a lost disk | 765,843 | no |
| A read and a crash | 795,652 | no |
| Rival runs and a lost disk | 1,069,537 | no |
| Checkpoints of three transfers, restarts | 2,269,184 | no |
| A read of runs and a lost disk | 2,992,198 | no |
| A read, two lost disks and three rivals | 3,084,198 | no |

Every property holds in all of them. Each of 27 weakened rules gives a counterexample.
`cargo test --release -p lantern-model -- --include-ignored --nocapture` prints the counts and the schedules.

## What it found
One scenario failed: a read, a lost disk and three rivals for one slot. It is the fourth hole in
[the review](../incidents/hostile-review.md), suspected there and confirmed here in thirteen steps. At first we called it a limit, and
[made the test assert the failure](../replaced-tests.md). The rule is now fixed, and the old one is among the weakened rules.

## What it does not show
It is a model written from the code, not the code. It has runs of at most two, one read and no timers, paging or floods.
Feeds are followed whole, so it could not have found the other holes of the review, which are all in what it leaves out.
