# Z180: A liar's copies of one entry make a disk seem fuller than it is

> 2027-01-02, `4f2ac97`. **Fixed.**

## How it showed

In the simulator, a validator had 10 KB of room. A liar sent it twenty copies of one small receipt, which it had not asked for. It logged none of them, and yet said that it had refused one for lack of room.

The process counts a refused entry as logged, for five turns or until a checkpoint. So by reading, a liar could keep a validator that is within 16 MiB of its budget one large entry nearer to full, again after each checkpoint, and always with the same entry.
That matters with a budget of a few MiB. Such entries never reached the log, so they could not take a store over its budget.

## The cause

An answer was weighed against the room before anything looked at whether it was asked for. Copies, and entries with no news, took room that they never used.

## The fix

An answer to no fetch is dropped before it is weighed. In any other, an entry counts as refused only if it would not have fitted by itself. That leaves a liar no more than anyone can do by [delivering it](K12-burst-over-budget.md).

## What it cost

A validator that is really full may find that out one fetch later.

## Tests

`entries_that_nobody_asked_for…`, in `traps/parts.rs`, and `an_entry_that_would_fit_by_itself…`, in `validator/room.rs`. Each fails without its half of the fix.

## The independent attack

An independent model ran [600 seeds in which the rules were told their room](Z181-a-certificate-brings-its-batch.md#the-independent-attack), with no violation.
By reading, an answer that is now dropped early was ignored before too, and a late answer to the fetch under way is still taken.
