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

An independent model took a real record of a short run, removed its 37 reads of hidden receipts so that the control had to make one up, and then spoilt the record or the check.

| What was done | What the judge said |
|---|---|
| The check was made to object to nothing, or to ignore credits | Failed, with `P8/undecided` in `cannot_fail` |
| A read lacks a withheld payment, and is not flagged | Failed, `P8/stale` |
| A flagged read lacks a delivered receipt, or an honest sender's payment | Failed, `P8/stale` |
| A list of undecided transfers never came | Failed, `D17/slow-read` |
| A hidden receipt was neither counted nor listed | Failed, `D16/unlisted` |
| Nothing more | Passed, with `D16/unlisted` in `untested`. The old judge failed it, which is this bug |
| Nothing more, to the record of a full timetable | Failed, since `D16/unlisted` was untested |

So no broken promise got through. A short run can now pass without having put D16 to the test, which the old control prevented by accident. It says so, as it does for any other check.
