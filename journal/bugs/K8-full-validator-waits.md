# K8: One full validator stops every payment for four turns

> 2027-01-02, `79a8f58`. **Fixed.**

## How it showed

With `f` dark, the disk budgets filled. One validator also stopped settling, so it could sign no checkpoint, and none could be made without it.
It waited four turns before it went beyond its budget. With turns of 10 s, outside testing saw a payment take 45 s.

## The cause

The wait was fixed, and took no account of whether the others could go on.

## The fix

The rules now tell the pruner when the peers that neither plead nor are silent are fewer than a quorum. A full validator then settles beyond its budget at once.
Otherwise it waits one turn, since liars may answer and never sign, or four if it is downloading a checkpoint.

The twin was a file system no larger than the budget, where it could never go beyond, and so never signed. It now keeps an eighth of the file system for that.

That left a pause beside `f` liars that answer polls and withhold their votes: 38 s in the simulator, and a turn more for each that they wasted. Two things end it.

- **It votes again without a checkpoint** ([`intake.rs`](../../crates/validator-rules/src/replica/intake.rs)). A validator that has been short of room for 15 s has *leeway*: a quarter of the room beyond its budget, and at most one more budget.
  Collectors' batches may draw on it. They show that payments are failing, so for the next 10 s listed gateways may too, for 5,000 transfers a second, and all strangers for as many. Those two get at most half of it.
- **Its plea counts in about three seconds** ([`roll_call.rs`](../../crates/validator-rules/src/checkpoint/roll_call.rs)). While someone pleads and transfers have to be finished, each validator asks everyone for a vote, once a turn.
  If those that answer and do not plead are no quorum, a checkpoint is due.

## What it cost

A validator whose budget is too small exceeds it sooner. **After 15 s with no checkpoint that frees it, it also votes beyond a budget of under 16 GiB,** by a thirty-second for gateways and by up to one more budget for collectors. Anyone who abandons a transfer can bring that about, which is [Z12](Z12-leeway-beyond-the-budget.md). A larger budget holds its own leeway.
On a file system that is no larger than the budget, it stops voting at 82% of that, and not at 94%. Until the checkpoint, payments go at the pace above, so a heavier load backs up.

By arithmetic, the leeway lasts for over ten turns at the default budget. No finite room lasts for ever, so payments still stop if no checkpoint comes in that time ([L2](L2-spoiled-turns.md)),
or if a liar's feed uses the room up ([Z10](Z10-no-room-to-catch-up.md)).

## Tests

`one_whose_disk_is_full_waits_no_turn…` in `validator/budget.rs` has turns of an hour, and failed without the fix. `pruner.rs` has a unit test of the room that is kept.
In `traps/checkpoint_requests.rs`, `payments_wait_no_longer_than_30_s…` was expected to fail, and passes by the roll call. `payments_do_not_wait_for_a_cramped…` gets receipts with no checkpoint at all, and so does `one_that_is_short_of_room_votes_again…` with real processes, which fails with the leeway taken out.
The outside check that found it, with the same seed, kept P5: validators went beyond their budgets after 4 ms, and the slowest single payment took 8.2 s. One run of the old binary here did not break P5 either, so the test above is the evidence.

## The independent attack

The twin was a validator that is short of room just after a checkpoint, beside `f` liars that answer polls and withhold their votes. They seem able, so its plea waited four turns, and in the simulator no payment was certified for 120 s.
A plea now also counts at once at a validator that has tried an unfrozen lock seven times in vain, which takes about nine seconds.
The test is `liars_that_answer_polls…` in `traps/checkpoint_requests.rs`, and `liars_gain_no_extra_checkpoints_by_freezing_an_account` shows that a frozen account does not count.
A flood that keeps locks from being finished ([J3](J3-abandoning-delays-reads.md)) can now also make liars' pleas count in every turn.

The unit test of the room that is kept fails with that room taken out.

A second attack found that tries were counted even when they succeeded. After one outage, senders that kept leaving new locks stayed overdue, and made every later try look like a failure.
In the simulator three liars of ten then got 9 checkpoints in 12 turns, while every transfer settled. Now a try is in vain only if nothing of its account has settled since. `liars_gain_no_extra_checkpoints_by_abandoning…` in `traps/checkpoint_requests.rs` failed without that.
Liars that answer roll calls, and let each lock settle just before its eighth try, can still make a plea wait four turns. Payments then go at the leeway's pace.

A third attack looked for an account that is not frozen and yet never settles, to make liars' pleas count, and found none by reading. A later one ran the roll call in the simulator, and found no harm. Three liars of ten pleaded, raised every fence as far as they may, and had the roll called on rivals, on a far sequence and on an unfunded transfer.
Checkpoints still came at most every fourth turn: `liars_gain_no_extra_checkpoints_by_spoiling_the_roll_call`.

At first the leeway opened at once. The outside check then found stores 1.4% over their budgets under an ordinary load with `f` dark, though a checkpoint was seconds away. That is why it waits 15 s, which `payments_do_not_wait_for_a_cramped…` checks.
