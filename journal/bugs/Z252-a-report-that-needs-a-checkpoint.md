# Z252: Two old disks did without a report that needed a checkpoint

> 2027-01-03, `5dae763`. **Fixed.**

## How it showed

In the simulator, with seven validators and the default waits, in an attack on the fix of [Z201](Z201-each-install-begins-the-doubt-again.md). Three honest validators and two liars certified a payment, and two of the three rebooted on old disks.
The third had the lock, was in their reach, and reported at once. But it had restarted since a checkpoint that they lacked. They joined without its lock after 13 s, and **the money was spent twice.**

Without the fix of Z201 that happened only if they had missed little, since a large log made them download. With it, it happened with a large log too. That fix has since been undone.

## The cause

A report counts only once its sender's feed has been followed, and this feed began at that checkpoint. A validator does not download for one peer's sake while it can follow a quorum, until it has waited for a third of a turn.
That came at 17 s. By then it had made up its quorum with the other old disk.

## The fix

Once a validator takes the word of peers in doubt, it downloads a checkpoint that any peer's feed needs. The 3 s that it [waits for every peer](Z174-the-last-to-report.md) begin again for as long as that download is sure to succeed.
No message changed, and no rule was loosened. A reboot that a quorum of voters answers in time is as before.

A checkpoint that no more than `f` peers show may be a liar's, so it gets only the 3 s. That is open, as [Z262](Z262-a-prompt-report-that-cannot-be-followed.md).

## What it cost

A doubt that lasts 10 s may now also wait for a download, and begin again if that has to be installed. A liar can ask for that, once for each new checkpoint.
In twelve simulated reboots beside such a liar, a first form of this fix changed no time to vote.

## Tests

`old_disks_give_no_second_receipt_when_they_need_a_checkpoint_to_follow_the_other_voter`, in `traps/reboots.rs`, gave a second receipt before the fix. With the download and not the longer wait, it gave one on a slow disk. It ends with the first payment settled.
The case was not run on real processes. With the fix, 1,500 seeds with reboots, and 300 with the worst liars and full and sluggish disks too, broke no promise.

## The independent attack

An independent model ran scripted schedules in the simulator, with this fix and that of Z201 switched in and out. No real process was run.

- **With both in, one schedule spent twice that did not with both out:** [Z261](Z261-a-download-that-was-put-off.md). The fix of Z201 was undone. With this one alone, none of the six schedules of that kind was worse than with neither, and one was better.
- **A prompt report could be missed in three more ways.** A pause of the old disks is mended ([Z263](Z263-a-pause-used-up-the-wait.md)). A full disk is mended only in part, and a hidden checkpoint is open ([Z262](Z262-a-prompt-report-that-cannot-be-followed.md)).
- **A liar gained no time by this fix.** One claimed for ever that its feed needed a checkpoint, while two of seven rebooted under light load, or all of seven or ten. The honest ones voted within 14 s, with the fix or without.
  With one disk stalled for 25 s, that took 32 s either way. With four validators the liar kept them from voting for the whole 90 s, again either way: it is then as good as silent ([K10](K10-lost-disk-beside-f-silent.md)).
  By reading, the wait grows only during a download that an honest peer serves or that is complete, so once for each checkpoint. A large state, or a liar with several checkpoints of its own, was not run.
