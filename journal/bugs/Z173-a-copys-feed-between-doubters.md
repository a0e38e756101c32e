# Z173: A copy's feed passed for the whole disk's, between two validators in doubt

> 2027-01-02, `2c13ea3`. **Fixed.**

## How it showed

In the simulator, with four validators, as an attack on [Z9](Z9-back-from-the-wrong-disk.md)'s fix. Two booted on old copies of their disks. Three seconds later one was given its whole disk back, and booted again. Nobody vouched for anything.
That disk had settled a payment for which the other had forgotten its vote. The other took its report, and still joined without the payment. With one liar **the money was spent twice.**

## The cause

After ten seconds a validator in doubt takes the word of a peer that is in doubt too, and so counts that peer's unsigned pages. It counted all of them, even those that the copy had listed before the whole disk reported.

## The fix

Before it counts unsigned pages towards such a report, it forgets those that it has, and any that is on its way, and has them listed again. No message changed.

A copy that is still running after those ten seconds, or is put in after the report, is believed. That is [V1](V1-old-disk.md)'s case of two old disks.

## What it cost

When validators reboot together, each polls each doubter again for every page of its report, from where that one's pages were last signed. The tests that allow such a reboot 11 s still pass. The attack below has measurements.

## Tests

`a_copys_feed_does_not_stand_for_the_whole_disks_in_a_report_between_two_that_doubt`, in `traps/reboots.rs`, gave a second receipt before the fix. It ends with the payment settled.

A throwaway test swapped one to three copies and the whole disk at random, with kills, cuts, checkpoints and operators' words, beside another voter that was wiped, rolled back or cut off. Before the fix, 25 of 300 runs spent twice, each with two old disks.
After it, 36 of 1,600 still broke a promise. In every one of those, two old disks were running over 9 s after the first had booted.
In 800 more, copies came at any time, but each for under 2 s, which is too short to give a report of its own. None spent twice. With copies that ran for up to 3 s, five did.

## The independent attack

An independent model found no stall. In the simulator four validators rebooted together, each with over 20,000 locks, which is six pages, on links of up to 1, 150 and 400 ms. They voted after 10.8, 13.4 and 18.4 s, and without the fix after 13.3, 12.6 and 21.6 s.
With one of them 3,000 entries behind, at 150 ms, it was 18.3 s against 16.5 s. Each is one run, and a real process first waits 6 s.
Seven real processes, of a debug build with Z174's fix, all rebooted under the outside check's load (`-acts reboot-all`, seeds 43, 68 and 72). The last voted after 18.0, 19.9 and 17.3 s, and only J21's flagged reads were found. Their load was light, so no report there was long.

But V1's limit, to which the 36 runs above were put down, was wider than it said. The other honest voter could be in reach, and merely last: see [Z174](Z174-the-last-to-report.md). Those runs were not repeated. By reading, no route needs only one old disk.
