# Z12: A validator votes beyond its disk budget, by up to another budget

> 2027-01-02, `7a62f61`. **Fixed,** for every budget that a real network accepts: see [the end](#the-room-for-catching-up-is-inside-the-budget).

## How it showed

[K8's fix](K8-full-validator-waits.md) does this on purpose, and so breaks promise D27. In the simulator, with one validator down and no checkpoint, twelve small batches took a log to 123% of its budget.
The outside check [found a store 0.1% over](../runs/checking-every-promise-again.md#on-f223461), while that validator settled beyond its budget to sign a checkpoint.
A [later run](../runs/checking-every-promise-again.md#on-fcfaaf3-and-c8acadb) found one 15% over, for the same reason.

## The cause

Once a validator has been short of room for 15 s, it votes from its *leeway* while transfers have to be finished. Most of that lay beyond the budget: a quarter of what the file system has to spare, and at most one more budget.
Anyone who abandons a transfer can open it, and so can one lying validator. Only a checkpoint ends it, and locks that [never settle](K9-frozen-accounts-fill-disks.md) can keep it spent.

## The fix

**A budget of 16 GiB or more holds its own leeway** ([`disk.rs`](../../crates/validator-rules/src/disk.rs)). A sixteenth is kept back from ordinary use, and votes end at 127/128 of the whole.
The default went from 16 GiB to 17, on the same 20 GiB file system. So ordinary votes stop where they did, and the leeway is as large as it was there.

## What is left

A smaller budget is still exceeded, and so is any budget by a validator that must settle to sign a checkpoint, as on `8fbde3f`. The outside check's 0.1% and 15% were that, with a budget of 4 MiB.
Two ways of taking the leeway from inside a small budget were tried in the simulator.

1. **End it at 127/128 of the budget.** Payments then stopped within those twelve batches, and [J4](J4-cramped-seeds.md) came back: locks that each side of a split had taken were never finished. With hoarders and cramped disks, 10 seeds of 300 failed, and not 6.
2. **Also stop ordinary votes at three quarters,** to keep more room. Both tests still failed.

Room that is kept from votes is not kept from settling. A validator must settle what the others certify, or its votes are of no use, and liars choose when to start withholding theirs. And each side of a split may fill up to the same line, so that line would have to be at half of the budget or lower.
That is the present rule with half the budget, which an operator can already choose. A full validator also goes beyond its budget to [catch up and sign](Z10-no-room-to-catch-up.md), whether or not it votes.

The old bug was worse. Undoing K8's fix would stop every payment in the network until a checkpoint came, and for good if open locks had filled the budgets. This only uses room that is free. No answer is wrong, and votes never take more than a quarter of that room.
To hold a store to a size, give it a file system of that size. The validator then keeps its leeway inside that.

## What it cost

A large budget has a sixteenth less for ordinary use. On a much larger file system its leeway is about 1 GiB, and no longer up to another budget, so [J4](J4-cramped-seeds.md) comes sooner there, and needs a larger budget.

## Tests

In `traps/voting_reserve.rs`, `a_large_budget_holds_its_own_voting_reserve` pays until the leeway is spent, with each byte of log standing for many. It fails without the fix. `pruner.rs` has a unit test of the default. No real store of that size was filled.
`votes_from_the_voting_reserve_keep_within_the_budget` has a small budget, and is expected to fail. The two beside it show that payments go on.
`settling_for_a_checkpoint_keeps_within_the_budget`, in `traps/over_budget.rs`, reached 191% of its budget. It is expected to fail. It passed with the gate, which [was taken out](../decisions/taking-the-gate-out.md).

## The independent attack

An independent model read the real pruner beside the simulator's, and the default in `deploy/`, and found no other way for votes to pass a large budget. Nothing was run but the tests above.

**What is left.** With a disk budget of under 16 GiB, a full validator that payments need votes beyond it after 15 s without a checkpoint, up to twice the budget. With any budget, one that a checkpoint needs settles beyond it.

**What a user can do.** Keep the default budget. To hold a store to a size, give it a file system of that size.

## Since small budgets are refused

A real network now refuses a budget of under 16 GiB, so no vote there goes beyond one. A validator that a checkpoint needs still settles beyond it, and that is all that is open.

## The room for catching up is inside the budget

A store used whatever its file system had, once a checkpoint needed it. Now a real budget counts as the size of the file system, whose last eighth was always kept for this. The separate sixteenth for votes, and their stop at 127/128, are gone.

**It costs** a fifteenth of the ordinary room. The least default went from 17 GiB to 18 to make that up, on the same 20 GiB file system.
And where [Z10](Z10-no-room-to-catch-up.md) needs more than the eighth, a large file system no longer ends the halt by itself. The operator must raise the budget, and reload. Nothing changes on the path of a payment.

`so_it_does_if_only_a_larger_budget_would_let_a_checkpoint_come` and `settling_for_a_checkpoint_keeps_within_the_budget` failed without it. The first allows for one answer to a fetch, which its scale blows up. A unit test in `budget.rs` has the exact line. No real store of that size was filled.

**A later reader,** which is a model, found that `DiskBudget::least` still assumes that votes stop at 225/256 of a budget, where they now stop at 210/256. That matters only where its formula exceeds 16 GiB, and is not mended.
