# Z6: A validator in doubt dropped a third rival in silence

> 2027-01-02, `8379158`. **Fixed.**

**Since 2027-01-08** a doubt drops no rival in silence, whoever took the lock. It logs up to eight for a slot, and reports them to peers, so reads are flagged only for the accounts that they pay. Beyond eight it flags every read, as a recovery does beyond two.
To keep eight everywhere would, by arithmetic, have made [a reserve buy](K9-frozen-accounts-fill-disks.md) three or four times the memory. So only a doubt does, and only while all locks hold under about 1,000 transfers. That gives nothing to an attacker, who could already flag every read with one lie.
**The cost:** on a network that cannot thaw, a peer may be an older build, so a report there still has two rivals and a flag. Three rivals and two reboots can then flag other accounts' reads. The open test is a plain one. The rest of this page is from before.

## How it showed

In the simulator, with four validators. One voted for a payment whose receipt stayed in a pocket, and came back on an old disk, with a reboot. Two peers reported two rivals before the third reported that payment.
A quorum read of the recipient then lacked it, and had no flag (P8).

## The cause

A lock keeps two transfers. A recovery notes that it dropped a third, and flags reads. [V1](V1-old-disk.md)'s start in doubt never did, so that one frozen account would not flag every read after each reboot.
But a disk in doubt may really have forgotten its vote. The model notes a third in both cases, so it could not show this.

## The fix

A start in doubt notes a third transfer too, unless [it took that slot's lock itself](../../crates/safety/src/state/locks/lock.rs). Such a lock has bound it ever since, so no forgotten vote was for another.
A lock's time tells the two apart, even after a crash: it is zero for one that was adopted, and at least 1 for its own. No format changed.

## What is left

That reasoning needs the old disk to be an earlier state of the last one. Say that a validator locks one rival, loses its disk, recovers without that lock, and votes for the payment. Then the disk with the lock comes back, undeclared and with a reboot.
If it hears of another rival first, it drops the payment in silence, and a read can lack it with no flag. It votes for neither, so nothing is spent twice.
Any peer that reports, and has seen one signed page from it between the two, exposes the old disk, and so does `lantern recover`.

To note every third rival mends this, and was tried. But then one frozen account flags every read for ever, once over `f` validators have rebooted, and `one_frozen_account_and_some_reboots_do_not_flag_every_read` fails.

A second fix was built, and not kept. It remembered whom the dropped rivals pay, and flagged reads of only those accounts. The open test and that one then both passed.
But it was all in memory, so one kill after the reboot brought the stale read back. To be whole it must be logged, and reported to peers that recover, which changes the store and the wire. It would also let each liar add two transfers to every contested slot.

Peers' reports as they are cannot tell the two cases apart: the only thing in one that is about the asker is the last position that it signed.

A third fix was built, and not kept. After each start, a validator that had ever recovered or rebooted withheld its votes until `2f` peers' reports showed a position of its present incarnation. A peer logged that position before it reported.
An honest one of those is then in any later quorum, and exposes an older disk. No format changed, and the open test passed. But it costs every recovery and reboot another round, of about 0.2 s at best, and two fault tests failed:

- `a_whole_cluster_reboots_by_itself_with_fewer_than_f_dark` took 11,044 ms, where 11,000 are allowed.
- In seed 29 of `reboots_silent_rollbacks_and_clock_steps_break_no_promise`, payments stopped for the whole 30 s in which gateways reached every validator and no validator reached another (P5). The cause was not traced.

Five more tests of seeds failed only until the simulator was taught when such a recovery ends. No real process was run. By reading it would not be whole either: that honest peer may lose its own disk meanwhile, and the position with it.

A fourth fix was built on `3287250`, and works in the simulator. It was not kept, because it changes the store and the wire, and came too late for that. It is about 170 lines, in three steps:

1. **A peer logs each request for a fence, and reports it.** The asker signs where its log ended, and the incarnation that it will join as. A peer keeps each validator's latest two, from different logs.
   A start in doubt that is shown one which its own log cannot have made asks everyone afresh, and notes every third rival. Other starts need no further round.
2. **Whoever rejoins also logs the requests about others** that it finds in reports, as it adopts their locks.
3. **A report is dropped, and asked for again,** if another shows that its author has since begun to rejoin.

The gap to try was a peer that loses its disk too. So we played the open case among seven validators, of which two hide all requests and positions. Three honest peers report to the first recovery.

| The read is right, or flagged | No fix | Step 1 | Steps 1 and 2 | All three |
|---|---|---|---|---|
| The open test, among four | **No** | Yes | Yes | Yes |
| Among seven, and no peer loses a disk | **No** | Yes | Yes | Yes |
| One of the three then loses its disk, and recovers | **No** | Yes | Yes | Yes |
| Two do, one after the other | **No** | **No** | Yes | Yes |
| Two do, each before the next is asked | **No** | **No** | **No** | Yes |

So the gap is real, and steps 2 and 3 closed both forms that we tried. In all three versions, the 251 tests of `traps` and the 10 of `seeds` passed, with those that earlier fixes failed. They were changed only to fill in the new fields.
Step 3 at first dropped a peer's report every time, and recoveries never ended in 22 of 250 seeds. It now drops one only once for each request.

Not done: real processes, an upgrade, the model, liars that attack the new messages, and a proof. Steps 1 and 3 order requests by incarnation, which a wrong clock may upset.

## What it cost

A validator that reboots, and has no lock of its own in a slot with three funded rivals, now [flags reads](../../docs/design.md#the-limit-on-reads) until that slot settles, as after a lost disk. An attacker can bring that about while it is down.
So can an upgrade, if an older build had set such a lock's time to zero. Gateways leave such a validator out if they can.

## Tests

`an_old_disk_that_is_told_of_three_rivals_gives_no_stale_read`, in `traps/reboots.rs`, failed before the fix. `repeated_reboots_or_an_older_batch_do_not_make_a_validators_own_lock_flag_every_read` shows that an ordinary reboot flags nothing.
Expected to fail: `a_disk_from_before_an_earlier_loss_gives_no_stale_read`.

## The independent attack

An independent model showed what is left, in the simulator, and found no route with one loss alone.
