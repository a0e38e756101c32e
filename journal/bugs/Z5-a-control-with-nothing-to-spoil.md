# Z5: The outside check failed a short run in which no promise was broken

> 2027-01-02, `4ccbc0b`. **Fixed.**

## How it showed

`-acts reboot-all -seed 1` [exited with 1](../runs/old-disks-again.md), and listed `P8/undecided` in `cannot_fail`.

## The cause

The fault was the check's. Any flagged read puts `P8/undecided` to the test. But its control, which spoils a copy of the record, needed a read of a hidden receipt, and that run had none.

## The fix

With no such read, the control makes up an equivocator, a receipt and a flagged read that lacks it. The check must still notice, and the real record is judged as before.

## What it cost

Nothing.

## Tests

`TestTheCheckOfFlaggedReadsCanFailWithNoHiddenReceipt` failed without the fix.

## The independent attack

Nobody has attacked it.
