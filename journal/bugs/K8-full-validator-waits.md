# K8: One full validator stops every payment for four turns

> 2027-01-02, `c8c5713`. **Partly fixed.**

## How it showed

With `f` dark, the disk budgets filled. One validator also stopped settling, so it could sign no checkpoint, and none could be made without it.
It waited four turns before it went beyond its budget. With turns of 10 s, outside testing saw a payment take 45 s.

## The cause

The wait was fixed, and took no account of whether the others could go on.

## The fix

The rules now tell the pruner when the peers that neither plead nor are silent are fewer than a quorum. A full validator then settles beyond its budget at once.
Otherwise it waits one turn, since liars may answer and never sign, or four if it is downloading a checkpoint.

The twin was a file system no larger than the budget, where it could never go beyond, and so never signed. It now keeps an eighth of the file system for that.

## What it cost

A validator whose budget is too small exceeds it sooner. On a file system that is no larger than the budget, it stops voting at 82% of that, and not at 94%.

## What is left

A validator that is short of room votes again only after a checkpoint. If `f` liars withhold their votes, payments wait for that: about nine seconds for its plea to count, then until the next turn begins, and longer for each turn that liars waste.
With default turns the simulator saw 38 s. Counting pleas sooner would save only those nine seconds, and a turn alone is 30 s. So we left it. The test is `payments_wait_no_longer_than_30_s…` in `traps/pleas.rs`, which is expected to fail.

The room that is kept can be used up, and then the network halts: see [Z10](Z10-no-room-to-catch-up.md).

## Tests

`one_whose_disk_is_full_waits_no_turn…` in `validator/budget.rs` has turns of an hour, and failed without the fix. `pruner.rs` has a unit test of the room that is kept.
The outside check that found it, with the same seed, kept P5: validators went beyond their budgets after 4 ms, and the slowest single payment took 8.2 s. One run of the old binary here did not break P5 either, so the test above is the evidence.

## The independent attack

The twin was a validator that is short of room just after a checkpoint, beside `f` liars that answer polls and withhold their votes. They seem able, so its plea waited four turns, and in the simulator no payment was certified for 120 s.
A plea now also counts at once at a validator that has tried an unfrozen lock seven times in vain, which takes about nine seconds. Payments still wait for the checkpoint itself: a turn or two, and more if those turns are liars'.
The test is `liars_that_answer_polls…` in `traps/pleas.rs`, and `nor_by_freezing_an_account` shows that a frozen account does not count.
A flood that keeps locks from being finished ([J3](J3-abandoning-delays-reads.md)) can now also make liars' pleas count in every turn.

The unit test of the room that is kept fails with that room taken out.

A second attack found that tries were counted even when they succeeded. After one outage, senders that kept leaving new locks stayed overdue, and made every later try look like a failure.
In the simulator three liars of ten then got 9 checkpoints in 12 turns, while every transfer settled. Now a try is in vain only if nothing of its account has settled since. `nor_by_abandoning…` in `traps/pleas.rs` failed without that.
By reading, liars that let each lock settle just before its eighth try can still keep payments that slow for the four turns that a plea then waits.
