# Z174: After a reboot of all, two old disks spent twice with every honest voter in reach

> 2027-01-02, `6984430`. **Fixed.**

## How it showed

In the simulator, with seven validators, as a check of what [V1](V1-old-disk.md) said was left. Three honest validators and two liars certified a payment. All rebooted, and two of the three came back on old disks.
The third had its lock, and no link was cut. It was only paused for 2 s. The two joined without the lock, and **the money was spent twice.** V1's limit had asked for that voter to be out of reach for ten seconds.

## The cause

Those ten seconds are a wait for *voters*, and after a reboot of all there are none. A validator then asked its peers in doubt, and joined on the first quorum of reports. So the one peer with the lock needed only to be last.

## The fix

Once it takes the word of peers in doubt, a validator waits for all of them, for up to 3 s. Since [Z176](Z176-a-voter-whose-clock-is-behind.md) it waits so for every peer that it has heard from. No message changed, and no rule was loosened.

The wait must end, since a liar can say that it doubts and never report. So a voter that needs over 3 s is still missed, as one that is dark is. That is V1, whose row and [table](../../docs/design.md#the-limit-on-recovery) now say so.

## What it cost

A reboot of all waits for its slowest validator, by at most 3 s. A liar, or one that dies meanwhile, can make it the full 3 s. One that is dark throughout costs nothing. With seven real processes under load, three such reboots took 17.3, 18.0 and 19.9 s.

## Tests

`old_disks_give_no_second_receipt_when_all_reboot_and_the_other_voter_reports_last`, in `traps/reboots.rs`, gave a second receipt before the fix. It ends with the first payment settled. The next one holds the cost to 3 s. With this fix, 2,000 seeds with reboots, silent rollbacks and clock steps broke no promise.

## The independent attack

An independent model ran about 70 cases in the simulator, with seven validators, one run each. A real process first waits 6 s more. Each rule's planted bug is caught, as is Z173's.

- **No stall.** The wait begins once for each fence, and no peer can move its end. A peer that rebooted every 1.5 s, or first appeared during the wait and then died, made a reboot of all take 13.1 s.
  A validator that was killed during the wait, or exposed as an old disk, began again, and voted 7 s later. With boots 0.5 to 12 s apart, in four orders, the four that were watched voted within 7.4 s of the last boot.
- **No second receipt** when the holder of the lock booted up to 10.2 s late, was killed and restarted at once, or had a clock 1.9 s out. Nor when the two old disks were themselves paused for the whole wait.
- **One new route,** through a holder that never stopped voting: [Z176](Z176-a-voter-whose-clock-is-behind.md).
- **A second receipt, within what is left of V1,** when the holder booted 10.6 s late or more, or booted with a clock 5 s slow or a day fast.
  So too when an attacker had filled its report with 12 pages of other locks (49,152), on links of up to 150 ms. Eight pages were not enough. That needs no control of the network, only stakes. V1's row and the table now name these causes.
