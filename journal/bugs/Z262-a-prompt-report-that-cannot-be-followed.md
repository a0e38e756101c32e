# Z262: Two old disks do without a prompt report whose feed they cannot follow

> 2027-01-03, `8c79882`. **Partly fixed.**

## How it showed

In the simulator, in an attack on the fix of [Z252](Z252-a-report-that-needs-a-checkpoint.md). Two voters of a payment reboot on old disks, beside `f` liars. Another honest voter is in their reach, and reports at once. They join without it, and **the money is spent twice,** if:

- its feed needs a checkpoint that at most `f` peers show, they have missed little, and the download takes 5 s. If they have missed much it starts sooner, and one of 20 s is too slow;
- or it alone has settled the payment, and their disks are full until they have joined.

Both happen without the fix of Z252 too. They are cases of [V1](V1-old-disk.md), and `lantern recover` after a restore prevents them.

## The cause

A report counts only once its sender's feed has been followed. The last 3 s of a doubt ran on while that waited for such a download, or for room: a full disk takes in no entry. By reading, the same holds for entries that are slow to fetch.

## The fix

While a validator's disk is full, and a peer has reported whose feed it has not followed, [its last 3 s do not run](../../crates/core/src/validator/rejoin.rs). It only ever waits longer than before. No message or record changed.

## What is left

The slow download, and by reading slow entries. **To wait for any download** was built, and made the open test pass. But by reading, one liar that shows a checkpoint of its own and serves nothing could then keep any rebooted network from voting for ever.
A validator cannot tell that liar from an honest peer that is slow, which is V1's own argument. A longer limit would only move the line. So it was not kept.

## What it cost

Availability. A full validator whose doubt lasts 10 s does not join until it has room, if it lacks an entry of any peer that reported, or a liar says so. Room comes with the others' next checkpoint.
If more than `f` are in that state, there is none, and **payments stop until an operator gives them room.** We accept that, since the bug spent money twice.

## Tests

All are in `traps/reboots.rs`. `nor_when_the_old_disks_are_full` gives a second receipt without the fix. With it, the two join once they have room, and the first payment settles.
`full_disks_that_lack_nothing_come_back_from_a_reboot_of_all` shows that a full disk alone, or a silent peer, holds nobody up. The case was not run on real processes.

Expected to fail: `nor_when_liars_hide_it_and_the_log_is_small`. It first checks that there is no second receipt with a quick download.

## The independent attack

Nobody has attacked it yet.
