# Z262: Two old disks do without a prompt report whose feed they cannot follow

> 2027-01-03, `8c79882`. **Open.**

## How it showed

In the simulator, in an attack on the fix of [Z252](Z252-a-report-that-needs-a-checkpoint.md). Two voters of a payment reboot on old disks, beside `f` liars. Another honest voter is in their reach, and reports at once. They join without it, and **the money is spent twice,** if:

- its feed needs a checkpoint that at most `f` peers show, they have missed little, and the download takes 5 s. If they have missed much it starts sooner, and one of 20 s is too slow;
- or it alone has settled the payment, and their disks are full until they have joined.

Both happen without the fix of Z252 too. They are cases of [V1](V1-old-disk.md), and `lantern recover` after a restore prevents them.

## The cause

A report counts only once its sender's feed has been followed. The last 3 s of a doubt run on while that waits for such a download, or for room: a full disk takes in no entry. By reading, the same holds for entries that are slow to fetch.

## The fix

There is none yet. Two were built and run, and neither was kept.

- **To wait for any download** made the first test pass. But by reading, a liar that shows a checkpoint of its own and serves nothing could then keep a rebooted network from voting for ever. A limit on that wait would only move the line.
- **To wait while the disk is full** gave no second receipt, because the two did not join at all in 60 s. Room may come only with a checkpoint that needs their signatures, and no time was left to show that this cannot stop a network for good.

## What it cost

Nothing.

## Tests

`nor_when_liars_hide_it_and_the_log_is_small` and `nor_when_the_old_disks_are_full`, in `traps/reboots.rs`, are expected to fail. Each first checks that there is no second receipt with a quick download, or with room.

## The independent attack

There is no fix to attack.
