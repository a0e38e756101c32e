# KN8: A damaged record from before a private snapshot may be listed and never served

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed, but for a payment that nobody can certify again.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

**How it shows.** The simulator confirmed it, with no private snapshot. A validator lists an entry that no other has, and cannot read its record. A recovery that needs its feed then waits for the next checkpoint, which on a quiet network is a day.

**The fix.** A fetch that finds nothing readable makes the validator ask for a checkpoint, until it has one beyond that record. Followers then pass it, and no start replays it. That takes up to five turns.

**Rejected:** to start a recovery. The locks are still in memory, and if over `f` validators found damage together, they would end the network by it. And to unlist the entry, since to follow a feed must bring all that its owner held.

**The test** is `waits::a_record_that_is_listed_and_cannot_be_read_holds_up_no_recovery`.

## What is left

If the damaged record was the only certificate of a payment whose sender split the votes, nobody can certify it again, and no checkpoint holds it. That validator has then lost data, beside the one that recovers. The test after that one is expected to fail.
