# Z12: A validator votes beyond its disk budget, by up to another budget

> 2027-01-02, `e40f9f6`. **Open.**

## How it showed

[K8's fix](K8-full-validator-waits.md) does this on purpose, and so breaks promise D27. In the simulator, with one validator down and no checkpoint, twelve small batches took a log to 123% of its budget.
The outside check [found a store 0.1% over](../runs/checking-every-promise-again.md#on-f223461), while that validator settled beyond its budget to sign a checkpoint.

## The cause

Once a validator has been short of room for 15 s, it votes from its *leeway* while transfers have to be finished. Most of that lies beyond the budget: a quarter of what the file system has to spare, and at most one more budget.
Anyone who abandons a transfer can open it, and so can one lying validator. Only a checkpoint ends it, and locks that [never settle](K9-frozen-accounts-fill-disks.md) can keep it spent.

## The fix

None was kept. Two ways of taking the leeway from inside the budget were tried in the simulator.

1. **End it at 127/128 of the budget.** Payments then stopped within those twelve batches, and [J4](J4-cramped-seeds.md) came back: locks that each side of a split had taken were never finished. With hoarders and cramped disks, 10 seeds of 300 failed, and not 6.
2. **Also stop ordinary votes at three quarters,** to keep more room. Both tests still failed.

Room that is kept from votes is not kept from settling. A validator must settle what the others certify, or its votes are of no use, and liars choose when to start withholding theirs. And each side of a split may fill up to the same line, so that line would have to be at half of the budget or lower.
That is the present rule with half the budget, which an operator can already choose. A full validator also goes beyond its budget to [catch up and sign](Z10-no-room-to-catch-up.md), whether or not it votes.

Undoing K8's fix would stop every payment until a checkpoint came, which is worse than using room that is free. No answer is wrong, and votes never take more than a quarter of that room.
To hold a store to a size, give it a file system of that size. The validator then keeps its leeway inside that.

## What it cost

Nothing.

## Tests

`votes_from_the_leeway_keep_within_the_budget`, in `traps/leeway.rs`, is expected to fail. The two beside it show that payments go on.

## The independent attack

Nobody has attacked it.
