# V1: An old disk that nobody declared votes again

> 2027-01-02, `c5ff2a6`. **Partly fixed.**

## How it showed

In outside testing, a validator voted, got a snapshot of its disk back, and voted for a rival half a second later. With `f` liars, that gave two valid receipts for one slot, in eight runs of eight. It was also found as K1.

## The cause

An old disk looks just like a restart, which raised no fence, adopted no lock and counted itself. Peers exposed it only if they had seen it get further.

## The fix

The end of the log is also kept in a [witness](../../crates/core/src/validator/witness.rs), a file in memory that is sealed with the boot's id. A log below it recovers. With no witness, the start doubts its disk, and takes the steps of a
recovery. It counts voters, then after ten seconds others in doubt, and itself only on its operator's word or at the network's first start. [The design](../../docs/design.md#old-disks) has the rules.

Attacking that on paper found more routes, which are closed too:

- A copy from the middle of a recovery went on with its old incarnation. With no witness it now begins a new recovery.
- A doubting start used its log's indexes again, so a reader that had got further would skip entries. It now joins as a new incarnation.
- A witness that had missed some writes, as after a change of user, would vouch for any later copy. It now also holds how far writing has begun.
- A copy of a store in another folder answers to the same witness, which is named for the key. Two processes cannot both hold it.
- The file may be in a folder that anyone can write. It is believed only if it is this user's alone, and no link.

**What is left** is in [the design's table](../../docs/design.md#the-limit-on-recovery). Where the witness goes back with the disk, nothing on the machine differs from a restart, so only hardware elsewhere could help.
Two disks that go back at once, with reboots, take each other's word. Never to count a doubter would close that, but then a network that lost power would wait for its operators. No rule can give both.

## What it cost

- A kill costs nothing more. A reboot takes 3Δ from the start, and then 2Δ + W: 13 s by default, or 16 s if most reboot together. These are the sums of the waits, and the simulator's times agree.
- **A reboot beside `f` silent validators stops payments** until one returns or the operator speaks ([K10](K10-lost-disk-beside-f-silent.md)).
- After a reboot, readers of that validator's feed start again from the beginning of its log. If most reboot together, a subscriber may be told of a gap.
- The wire has a version 4. Each sync has two more writes, of 128 bytes to memory.

## Tests

Traps `amnesia.rs` and `reboots.rs`; processes `reboots.rs` and `a_backup_that_only_the_witness_knows_of_recovers`; five planted bugs, from `witness-is-ignored` on, each caught. With the simulator's `--reboots`, 12,800 seeds were clean: 1,500 of them had hoarders, and 300 the worst liars.
Expected to fail: `two_old_disks_never_vouch_for_each_other`, `a_disk_that_goes_back_with_its_witness_gives_no_second_vote`, `nor_does_it_before_the_networks_first_payment` and `nor_does_it_beside_peers_that_have_seen_no_payment`. The unit and the container image were not run.
The outside check's `old-disk-cut` on five seeds, and `reboot-old-disk`, `reboot` and `reboot-all` on one, broke nothing but [J21](J21-split-vote-read.md) and [J22](J22-second-signature.md). Those were debug builds.
The model holds for one rollback beside a reboot or a lost disk, and breaks if a doubt counts itself, or a recovery counts a doubter.

## The independent attack

Three more routes were shown, each with one old disk. Each test failed before its fix.

| Route | What happened | Now | Test |
|---|---|---|---|
| The disk goes back to just after `init`, with a reboot, and no peer in reach has followed it | Two receipts for one slot, in the simulator | It counts itself only if catching up shows no settled transfer. So a first start that comes late, with no witness and beside `f` dark, waits as a reboot does. | `a_copy_from_before_the_first_start_gives_no_second_vote` |
| One backup holds the store and the witness, as with a container's volumes, and is restored with no reboot | A real process took it for a restart | The seal covers the file's inode and time of birth. That holds for `lantern trust`'s word too. | `a_witness_that_comes_back_from_a_backup_says_nothing` |
| The witness gains a hard link, so the validator runs without it. Then the link goes, and the disk goes back | The same | A witness that is passed over is blanked. | `a_witness_that_was_once_passed_over_is_not_believed_later` |

The first route stays open while `f` honest peers have never seen a payment, since that is just what a first start with `f` dark looks like. A restore that keeps the witness's inode is still believed.

The arguments for what is left hold, by reading. Let all reboot beside one dark validator, and let two disks have gone back, whose vote only the dark one and the liars shared. Everyone who answers sees what it would see if no disk had gone back,
and from that a network must come back by itself. As for a resumed snapshot, some hypervisors tell their guest of it, which we do not use. Nothing else tells it from a pause.

Four real validators were upgraded from `8fbde3f` one by one, behind an old gateway, with a wipe of an old one and a step back among them. All 233 payments went through. Each upgrade took 13 or 14 s, and beside a dark validator it needed `lantern trust`.
Nothing was run under systemd or in a container. Another user can take the witness's name in `/dev/shm` first, which by reading only makes every start doubt.

**A second reviewer attacked those three fixes,** and saw each test fail without its fix. The first is narrower than it was said to be: the network's first payment does not close the route. Let validator 2 be dark from the first, while the others pay.
Validator 0 goes back to its `init` with a reboot, validator 1 is cut off, validator 2 starts, and the liar shows an empty feed. The simulator then gave a second receipt for a payment that had settled.
That too is just what a first start with `f` dark looks like. Only to ask for `lantern trust` at such a start, when it has no witness, would close it. So it is open, and `lantern recover` after a restore prevents it.

No honest start was found stuck. Real validators, each start in a new mount namespace, started for the first time with one dark, started late beside one dark, and came back from a kill of all, each in under a second. A late first start with no witness and none dark took 13 s.
By reading, a witness that cannot be opened at all is not blanked, so it may later vouch for a copy from just that moment. The design's table says so.
