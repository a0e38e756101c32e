# Z262: Two old disks do without a prompt report whose feed they cannot follow

> 2027-01-03, `8c79882`. **Fixed.**

**Since [recovery lost its timers](../decisions/recovery-without-timers.md), on 2027-01-08.** The wait that such a report could miss is gone. A peer whose feed has not been followed is missing, for as long as that takes. Both open tests are plain ones. The rest of this page is from before.

## How it showed

In the simulator, in an attack on the fix of [Z252](Z252-a-report-that-needs-a-checkpoint.md). Two voters of a payment reboot on old disks, beside `f` liars. Another honest voter is in their reach, and reports at once. They join without it, and **the money is spent twice,** if:

- its feed needs a checkpoint that at most `f` peers show, they have missed little, and the download takes 5 s. If they have missed much it starts sooner, and one of 20 s is too slow;
- or it alone has settled the payment, and their disks are full until they have joined.

Both happen without the fix of Z252 too. They are cases of [V1](V1-old-disk.md), and `lantern recover` after a restore prevents them.

## The cause

A report counts only once its sender's feed has been followed. The last 3 s of a doubt ran on while that waited for such a download, or for room: a full disk takes in no entry. By reading, the same holds for entries that are slow to fetch.

## The fix

While a validator's disk is full, and a peer has reported whose feed it has not followed, its last 3 s do not run. It only ever waits longer than before. No message or record changed.

## What is left

**A full disk still spends twice if that voter is down or cut off by the time that there is room.** The 3 s then run out, though its report has waited for a minute. By reading, a restart forgets the report too.
To wait on for it would let any liar that has reported hold up a validator that was once full, so that was not built.

Also left are the slow download, and by reading slow entries. **To wait for any download** was built, and made the open test pass. But by reading, one liar that shows a checkpoint of its own and serves nothing could then keep any rebooted network from voting for ever.
A validator cannot tell that liar from an honest peer that is slow, which is V1's own argument. A longer limit would only move the line. So it was not kept.

## What it cost

Availability. A full validator whose doubt lasts 10 s does not join until it has room, if it lacks an entry of any peer that reported, or a liar says so. Room comes with the others' next checkpoint.
If more than `f` are in that state, or down, there is none, and **payments stop until they have room.** By reading, one that is only at its budget goes beyond it within a turn ([Z12](Z12-leeway-beyond-the-budget.md)). A full file system needs an operator. We accept that, since the bug spent money twice.

## Tests

All are in `traps/reboots.rs`. `old_disks_give_no_second_receipt_when_they_are_full` gives a second receipt without the fix. With it, the two join once they have room, and the first payment settles.
`full_disks_that_lack_nothing_come_back_from_a_reboot_of_all` shows that a full disk alone, or a silent peer, holds nobody up. `full_disks_that_lack_an_entry_come_back_once_they_are_restarted_with_room` shows the cost, and its end. The case was not run on real processes.

Expected to fail: `old_disks_give_no_second_receipt_when_liars_hide_a_checkpoint_and_the_log_is_small`. It first checks that there is no second receipt with a quick download. So is `full_old_disks_give_no_second_receipt_when_the_other_voter_goes_before_there_is_room`, which first checks disks that have room.

## The independent attack

An independent model ran about 80 schedules in the simulator. The fix stays: it closes its route while the voter stays in reach, and did no harm beyond its cost.

- **No second receipt:** pressure `High` or `Overdrawn`; disks that fill after 7 to 12 s, or get room after 6 to 60 s, if only for 2 ms or only by an overdraft; a voter that reboots too, or a reboot of all.
- **A second receipt:** the voter goes before there is room (above). Or it reboots while cut off from four of the six others, and so never reports. That is V1, but disks with room were saved by its feed, and full ones are not.
- **A second receipt, with an unlikely driver:** the log has no room for 9 s or more, and the pressure does not say `Full`. By reading, refused entries make the fetcher back off for up to 8 s, which outlasts the 3 s. With 1 s there was none, and a real pruner looks every 100 ms.
- **Stalls:** six full disks of seven, which lack the seventh's entry, wait. They vote about 10 s after a restart with room. Sixteen other reboots of all, with up to three full disks, ended the same with and without the fix.
  Some of those stall every validator, which is an older bug, [Z272](Z272-a-full-disk-holds-up-a-reboot-of-all.md). On four real processes, a larger budget and a restart ended that stall. This fix's own stall was not run on real processes.

A paged report and full parking were only read. Each page waits for the feed as the first does, and full parking only slows a fetch, which is the case of slow entries.
