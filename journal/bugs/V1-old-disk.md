# V1: An old disk that nobody declared votes again

> 2027-01-02, `c5ff2a6`. **Fixed with anchors.** What is left without them is open, as [V1a](V1a-a-witness-vouches-for-an-old-disk.md).

**Since [recovery lost its timers](../decisions/recovery-without-timers.md), on 2027-01-08.** Two old disks no longer vouch for each other, however long the other voter takes: a doubt ends by a count, and not by a wait. That survives `n − 2f − 1 − m` old disks. Only an anchor catches more, or a snapshot of memory. `two_old_disks_never_vouch_for_each_other` is a plain test, and `a_disk_that_goes_back_with_its_witness_gives_no_second_vote` is one with anchors. The rest of this page is from before.

## How it showed

In outside testing, a validator voted, got a snapshot of its disk back, and voted for a rival half a second later. With `f` liars, that gave two valid receipts for one slot, in eight runs of eight. It was also found as K1.

## The cause

An old disk looks just like a restart, which raised no fence, adopted no lock and counted itself. Peers exposed it only if they had seen it get further.

## The fix

The end of the log is also kept in a [witness](../../crates/validator-rules/src/witness.rs), a file in memory that is sealed with the boot's id. A log below it recovers. With no witness, the start doubts its disk, and takes the steps of a
recovery. It counts voters, then after ten seconds others in doubt, and itself only on its operator's word. [The design](../../docs/design.md#old-disks) has the rules.

**A store that looks new is no exception.** `lantern init` leaves its word in the witness, and the first start uses it up. The package makes `/run/lantern` before `init` runs, a word that was left in `/dev/shm` is moved there all the same,
and the compose file's containers share that folder. On a real network, `init` gives no word if the key has run since the boot. A store that is copied to another machine, or was made by `8fbde3f`, has none.

Attacks found more routes, which are closed too:

| Route | Now |
|---|---|
| A copy from the middle of a recovery went on with its old incarnation | With no witness it begins a new recovery |
| A doubting start used its log's indexes again, so a reader could skip entries | It joins as a new incarnation |
| A witness that had missed some writes vouched for any later copy | It also holds how far writing has begun |
| A copy of the store is started in another folder | The witness is named for the key, and locked |
| Anyone can write in its folder | It is believed only if it is this user's alone, and no link |
| One backup holds the store and the witness | The seal covers the file's inode and time of birth |
| That backup is copied over the witness, which leaves the same file | Each write holds its own time, which must be within 2 s of the file's |
| A snapshot of memory is resumed, and votes on a split slot at any time later | A peer that follows its log from beyond the end is asked for the position that we signed. That exposes it, and it recovers. This only [narrows the route](#what-is-left-and-why-no-fix-is-possible) |
| The validator runs without its witness, which later vouches for a copy from just that moment | One that is passed over is blanked. One whose name, owner or mode has changed since its last write is not believed. Beside one that can be neither read nor shown to be absent, the validator does not start |

## What is left, and why no fix is possible

Let `n = 3f + 1`. A payment must go through while any `f` honest validators are cut off. Call those *B*, and the other `f + 1` honest ones *A*. So whatever the protocol, there is a run in which only *A* and the liars know of a receipt.

- **Two disks go back at once, with reboots.** After that run, every machine reboots, two of *A* get old disks, and the other `f - 1` are cut off. The liars act as if they had never seen the payment. All who answer are now just as they would be had nobody paid,
  and had the network rebooted with `f - 1` dark. From that it must come back by itself, and then it certifies a rival. With four validators nobody is even dark. So a rule that survives two old disks needs operators after every loss of power.
  With one old disk, `f` must be cut off, and there we do wait. One that is merely slow counts as cut off, once it has had 3 to 6 s to report ([Z174](Z174-the-last-to-report.md), [Z176](Z176-a-voter-whose-clock-is-behind.md)).
  This argument does not cover a voter that answers in time. To miss one is an open bug: its feed may not be followed by then ([Z262](Z262-a-prompt-report-that-cannot-be-followed.md)).
- **Memory goes back with the disk.** After that run, one of *A* is resumed from a snapshot, and the other `f` are cut off. It, *B* and the liars are just as they would be had it only been paused, with `f` dark. There it must vote.
  No check by peers helps, whether of log indexes, counters or connections: every honest peer that saw it get further is in *A*. Only something on its machine that no snapshot holds could tell, such as a hardware counter or a notice from the hypervisor.
  We use neither. A peer in reach exposes it when it next follows its log, unless that has grown past the old end by then. But an attacker who asks for the vote first, or cuts those peers off, still gets it.

A backup of both that is copied back in place within 2 s of its last write is such a case too. The same holds if the key has run where its witness cannot be reached at all, as under another user or an older build, and the disk then goes back, with no reboot, to exactly where that witness left off.
[The design's table](../../docs/design.md#the-limit-on-recovery) lists each case.

## What it cost

- **Power cuts in quick succession stop payments,** and `scenarios/power-cuts.toml` now fails ([Z200](Z200-power-cuts-in-quick-succession.md)). Very frequent checkpoints can keep a validator in doubt ([Z201](Z201-each-install-begins-the-doubt-again.md)).
- A kill costs nothing more. A reboot takes 3Δ from the start, and then 2Δ + W: 13 s by default, or 16 s if most reboot together ([19 s](Z174-the-last-to-report.md) if one of those is slow or lies). These are the sums of the waits, and the simulator's times agree.
- **A reboot beside `f` silent validators stops payments** until one returns or the operator speaks ([K10](K10-lost-disk-beside-f-silent.md)).
- **So does a reboot between `init` and the first start,** or an `init` on another machine, by another user or by an older build. Beside `f` dark, that first start needs `lantern trust`.
- After a reboot, readers of that validator's feed start again from the beginning of its log. If most reboot together, a subscriber may be told of a gap.
- The wire has a version 4. Each sync has two more writes, of 128 bytes to memory. A witness of `41281c3` is not believed, so that upgrade counts as a reboot.

## Tests

Traps `amnesia.rs` and `reboots.rs`; processes `reboots.rs` and `a_backup_that_only_the_witness_knows_of_recovers`; the planted bugs, from `witness-is-ignored` on.
Expected to fail: `two_old_disks_never_vouch_for_each_other` and `a_disk_that_goes_back_with_its_witness_gives_no_second_vote`.
The model holds for one rollback beside a reboot or a lost disk. It breaks if a doubt counts itself, even only on a store that looks new, or if a recovery counts a doubter.

Before the exception for new stores was dropped, 12,800 seeds with `--reboots` were clean, and 3,000 after it. Also before it, the outside check's `old-disk-cut` on five seeds, and `reboot-old-disk`, `reboot` and `reboot-all` on one, broke nothing but [J21](J21-split-vote-read.md) and [J22](J22-second-signature.md).
[Later runs](../runs/old-disks-again.md) repeat most of those without the exception, with 42,500 seeds.
The unit and the container image were not run. In a mount namespace, as root and as another user, a real network with no setting started with one dark, though `/run/lantern` was made only after `init`.
After a reboot the same start waited, where it had voted before, and `lantern trust` ended that.

## The independent attack

Two reviewing models showed three routes, each with one old disk: the backup that holds the witness, a witness that was passed over for a hard link, and a disk that goes back to its `init`. The last was first narrowed to a network that shows no payment.
The second reviewing model showed that a liar and a peer that was dark from the first can make any network look so, and the exception was then dropped.

A third reviewing model attacked that change, and the rules for a witness out of reach. By reading, `init`'s word cannot be used twice, through the handover or otherwise, and no other user can plant one. Two routes were shown, and each test failed first:

- A backup that was copied over the witness was believed, and the old disk restarted as if whole: `a_backup_that_is_copied_over_the_witness_leaves_the_validator_doubting`.
- A resumed snapshot spent twice 11 s later, with every peer in reach, since a split slot waits for ever: `a_snapshot_of_memory_is_exposed_by_the_first_peer_that_follows_it`.
  That is in the simulator, where the new rule ends it. No real machine's memory was resumed. `a_liars_cursor_beyond_the_log_exposes_nobody` shows that a liar gains nothing.

A witness that is no longer believed also forgot that its key had run, so a second `init` gave its word. It now remembers.

A fourth reviewing model attacked the first two of those changes, and found no harm. A liar that shows every position that it has kept, across restarts, reboots and lost disks, puts nobody out of voting: `no_position_that_a_liar_has_kept_exposes_anybody`.
A preloaded clock does not spoil the witness: `a_restart_on_a_wrong_clock_still_believes_its_witness`. The machine's own clock was not stepped. By reading, a step or a pause within a write makes it write again,
so only a kill between those two writes leaves an honest disk in doubt.

Both arguments above were checked, and hold. One could count doubters only once over `f + 1` have been seen, so that two old disks alone could not vouch for each other. It was not built: two honest reboots beside `f - 1` dark would then need an operator,
and four validators could not reboot two at a time.

A fifth reviewing model showed a double spend and two stale reads, which are mended: [Z8](Z8-a-feed-in-doubt.md) and [Z6](Z6-a-third-rival-after-a-reboot.md). That reviewing model also found both arguments sound, each on its stated condition.
The first rests on the rule that a network comes back from a reboot of all by itself: never to count a doubter would close that route, and need operators after every loss of power.
As for the second, to doubt after every jump of the clock would not help, since a resumed clock need not jump before the vote is asked for.

A reviewing model also ran the places that localnet and the lab give their witnesses (`3dd701f`, `acec54b`). A localnet voted at once at its first start, at a restart and after its folder was moved. A copy of the folder doubted its disks, and then voted.
Neither it nor the lab's scenario tests left a file in `/dev/shm`. By reading, a lab that is killed outright does leave its folder there.

Four real validators were upgraded from `8fbde3f` one by one, behind an old gateway, with a wipe of an old one and a step back among them. All 233 payments went through. Each upgrade took 13 or 14 s, and beside a dark validator it needed `lantern trust`.
Another user can take the witness's name in `/dev/shm` first, which by reading only makes every start doubt.
