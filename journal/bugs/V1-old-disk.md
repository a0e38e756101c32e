# V1: An old disk that nobody declared votes again

> 2027-01-02, `c5ff2a6`. **Partly fixed.**

## How it showed

In outside testing, a validator voted, got a snapshot of its disk back, and voted for a rival half a second later. With `f` liars, that gave two valid receipts for one slot, in eight runs of eight. It was also found as K1.

## The cause

An old disk looks just like a restart, which raised no fence, adopted no lock and counted itself. Peers exposed it only if they had seen it get further.

## The fix

The end of the log is also kept in a [witness](../../crates/core/src/validator/witness.rs), a file in memory that is sealed with the boot's id. A log below it recovers. With no witness, the start doubts its disk, and takes the steps of a
recovery. It counts voters, then after ten seconds others in doubt, and itself only on its operator's word or at its first start. [The design](../../docs/design.md#old-disks) has the rules.

Attacking that on paper found more routes, which are closed too:

- A copy from the middle of a recovery went on with its old incarnation. With no witness it now begins a new recovery.
- A doubting start used its log's indexes again, so a reader that had got further would skip entries. It now joins as a new incarnation.
- A witness that had missed some writes, as after a change of user, would vouch for any later copy. It now also holds how far writing has begun.
- A copy of a store in another folder answers to the same witness, which is named for the key. Two processes cannot both hold it.
- The file may be in a folder that anyone can write. It is believed only if it is this user's alone, and no link.

**What is left** is in [the design's table](../../docs/design.md#the-limit-on-recovery). Where the witness goes back with the disk, nothing on the machine differs from a restart, so only hardware elsewhere could help.
Two disks that go back at once, with reboots, take each other's word. Never to count a doubter would close that, but then a network that lost power would wait for its operators. That was a choice, and not an impossibility.

## What it cost

- A kill costs nothing more. A reboot takes 3Δ from the start, and then 2Δ + W: 13 s by default, or 16 s if most reboot together. These are the sums of the waits, and the simulator's times agree.
- **A reboot beside `f` silent validators stops payments** until one returns or the operator speaks ([K10](K10-lost-disk-beside-f-silent.md)).
- After a reboot, readers of that validator's feed start again from the beginning of its log. If most reboot together, a subscriber may be told of a gap.
- The wire has a version 4. Each sync has two more writes, of 128 bytes to memory.

## Tests

Traps `amnesia.rs` and `reboots.rs`; processes `reboots.rs` and `a_backup_that_only_the_witness_knows_of_recovers`; five planted bugs, from `witness-is-ignored` on, each caught. With the simulator's `--reboots`, 12,800 seeds were clean: 1,500 of them had hoarders, and 300 the worst liars.
Expected to fail: `two_old_disks_never_vouch_for_each_other` and `a_disk_that_goes_back_with_its_witness_gives_no_second_vote`. The unit and the container image were not run.
The outside check's `old-disk-cut` on five seeds, and `reboot-old-disk`, `reboot` and `reboot-all` on one, broke nothing but [J21](J21-split-vote-read.md) and [J22](J22-second-signature.md). Those were debug builds.
The model holds for one rollback beside a reboot or a lost disk, and breaks if a doubt counts itself, or a recovery counts a doubter.
