# Z192: After a reboot, the merchant service sends nothing until its operator resumes it

> 2027-01-02, `cee337b`. **Fixed** on 2027-01-08, by [a send log in a shared table](../decisions/a-shared-send-log.md), with which the tests below pass. The rest of this page is about a log in files, where it is open, as [U40](U40-a-reboot-halts-the-treasury.md).

## How it showed

It is what [Z50](Z50-snapshot-of-the-whole-machine.md)'s fix costs. A service whose database is on its own machine used to go on after a reboot. It now holds payouts and refunds, while invoices and deposits go on.
The list of promises marks that as W24, with [K10](K10-lost-disk-beside-f-silent.md).

## The cause

Take two machines. One is switched off with a payout waiting, and boots again. The other runs on from the same state, cancels the payout, and then boots from a snapshot of that state. Their disks are now the same, their memory is gone,
and no validator ever heard of the payout. So a rule that sends it on the first also sends it on the second, where it was called cancelled.

## The fix

None, unless something outside that disk remembers. PostgreSQL on another machine does, and then a reboot needs nobody. So it does if the operator sets `disk_never_goes_back`.

## What it cost

Nothing beyond Z50's.

## Tests

In `crates/merchant/tests/service/machines.rs`, `a_reboot_with_no_restore_needs_nobody` is expected to fail. `a_snapshot_that_comes_with_a_reboot_halts_the_treasury` plays the second machine.

## The independent attack

There is no fix to attack. An independent model read the argument, and found it sound for a machine that keeps no record elsewhere. Nor can a service with no waiting payout skip the halt: its snapshot may have forgotten a signature that a gateway still holds.
