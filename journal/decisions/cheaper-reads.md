# What reads cost the thread that votes

> 2027-01-10, `353cb446`. **Holds.**

## The problem

[Z5501](../bugs/Z5501-half-the-rules-thread-does-other-work.md): 300 reads a second cost a slow validator a quarter of its capacity. All figures here are of this command, on eight cores of a shared Zen 5 with IFMA, and builds with no LTO.

    lantern-lab solo --committee 100 --wallets 2000000 --rate 150000 --seconds 6 --cores 4 --reads 300 --crash-rate 0.01 --batch-ms 18 --repeats 75

The rules' thread took 2.3 to 2.5 µs a transfer, and 2.0 with no reads. Its stacks showed three parts: listing and waiting for locks (10%), building, encoding and queueing pushes (about 6%), and round two with its signatures (8%).

## Pushes: built once, and sent by another thread

Each of 99 peers had its own page built, encoded and queued on that thread, twenty times a second. But all that have not polled since the last push are due the same bytes.
So a page is built once for each place in the feed, and a socket's thread encodes it and wakes the connections. A push may now be overtaken by a later page. The follower already took one only if it followed on from what it had, so nothing of safety changes.

## A busy account's locks: by the batch

A read of a busy shop listed thousands of locks, and looked each up again until it had settled. Nearly all go with their batch's first certificate.
A pass now notes only which leaves of each listed gateway's batch pay the account. When the last of those has settled, or the batch is as old as a stuck lock, it lists those that are still open.

**The argument (P8).** Round one must wait for every lock that its pass would have listed.

1. The pass finds the same leaves as before, and holds their batch. So it does not matter whether the lock later moves to the index of overdue ones, or the batch is forgotten.
2. A leaf is left out only if `CertifiedSets` has seen its slot settle. If that record is gone, all are listed.
3. The rest join the list under the pass that found them, ahead of any later pass's. If a later pass has listed the same slot, it is listed again, since an earlier read would not wait for that entry.
4. A wait ends only when no batch of its pass, or of an earlier one, is unlisted.

So each lock is judged as before, only later. A lock that is dormant or contested then is passed over by the same rules, which hold at any time after the read began. `busy_accounts.rs`, `pushing.rs` and a unit test catch three planted bugs.
Strangers' and peers' locks are still listed at once, so a crashed sender's is hurried as soon as before. **The cost:** beside other batches, a contested lock that a gateway brought is looked at only once it counts as stuck, which is about two certificates' time later.

## What was tried

| Option | Verdict |
|---|---|
| Put off the whole pass for a busy account (the tester's `busy_reads`) | Not taken. It would also put off hurrying crashed senders' locks, and those make a read's p99 |
| By the batch, with a close look at the front batch's last lock at every tick | **A wrong guess.** Passes fell from 5.4% to 3.5%, but waits rose from 4.9% to 7.6%. A busy account has a new batch in front at each tick, and the look is five lookups. With the pushes, the thread took 2.26; 2.44; 2.20 µs, against 2.36; 2.33; 2.46 |
| The same, with that look only for a read's last batch | Built |
| Strike known entries from peers' pages on the verifying threads | Not built. It is 3% of the thread, and a cursor's safety would then rest on a copy of the feed that can outlive a load |
| A thread for reads | Not built. Round one reads the locks, and round two the ledger, which the rules change at every step |

## What each gained

These are percent of the thread's samples, in one profile of each. Other work left the thread between the builds, so the last row is the yardstick. The two changes were not timed apart.

| | `353cb446` | The wrong guess | `224b07b9` |
|---|---|---|---|
| Passes and waits | 10.3 | 11.1 | 9.1 |
| Building pushes | 2.0 | 0.2 | 0.4 |
| Encoding and queueing replies. Votes left between the last two | 9.5 | 6.6 | 2.9 |
| Round two | 4.4 | 4.5 | 5.0 |
| Taking in peers' pushes and pages | 4.4 | 4.5 | 5.2 |
| Voting and settling | 37.5 | 41.2 | 43.7 |

Against that yardstick, **the pushes saved about 5% of the thread, and waiting by the batch only 2.5%.** We had expected 7% of that one. With a batch every 1.5 ms, most batches pay a shop only once or twice, so the work for each batch is not much less than for each lock.
On `224b07b9` the thread took 1.95; 1.76; 1.94 µs a transfer, and 1.53; 1.32; 1.55 with no reads, in turn. **So reads still take a fifth of it.** We did not run it with stolen time.

Half of what waits still cost is two lookups of each batch by its header. Dropping a settled batch without them, by one mark of how far certificates have come, is the next thing to try.

## What stands in the way of a shorter read

A read's p99 is that of busy shops, which nearly always have a crashed sender's lock open. It did not move: 1,163 ms in every run above.
With `f` dark nobody can tell that lock from a hidden certificate, so [it must be finished](compact-reads.md#what-stands-in-the-way-of-500-ms): two round trips and a period, between the read's first trip and its last two. Only quicker finishing shortens that, or [Z702](../bugs/Z702-slow-reads-under-attack.md).

**Under attack at full size it got worse,** before these changes: one run of `2e467ad2` had 7.9 s, where 0.3.0 had 4.1 and 4.8. Abandoned transfers took 2.9 s at p99, and 5.4 at most, and a shop's read waits for the slowest of many. **We did not find the cause.** Its metrics give two leads:

- Ticks took 16% of a core at the median validator and 17.6% at most, which is their cap of a sixth. So they were long and rare, and a read advances only in ticks.
- 630 accounts froze a second, and 320 are tried. While at most 1,024 are newly frozen, reads wait for each one's first votes, and not just for a second. That rate lies near the edge.

A payer [no longer waits for any of it](quiet-reads.md).
