# Z10: Deliveries leave full validators no room to catch up, and the network halts for good

> 2027-01-02, `9a3200f`. **Partly fixed.** [The gate](../decisions/the-gate.md) closed the rest, but bred worse bugs, and [was taken out](../decisions/taking-the-gate-out.md).

## How it showed

It was found by attacking the room that [K8](K8-full-validator-waits.md) keeps for going beyond the budget. In the simulator, a sender and one liar put by the receipts of a long run, which were then [logged by their square](L6-run-logged-by-its-square.md).
While the validators could not reach each other, a stranger delivered 900 of those to one validator, and 30 of another run to a second. Then it went away, the network healed, and the liar stayed silent.
A hundred turns later nobody voted. The file systems were a seventh larger than the budgets, as the guide advises. A real validator, with its peers down, took deliveries up to ten times its budget, where the test stopped.

## The cause

A validator that went beyond its budget took deliveries again, so the stranger filled its file system. It could then fetch nothing. But a checkpoint needed it to hold the second validator's transfers, and only a checkpoint frees room.

## The fix

Beyond its budget, a validator answers `Busy` to deliveries, but for a listed gateway's own batches (`DiskPressure::Overdrawn`). It still takes certificates for batches that it voted on, since those release locks.

## What is left

If two validators are each filled to their budgets with different entries, each needs room for both, and a seventh more is not enough. Unlike [L2](L2-spoiled-turns.md), that does not end with the attack. No money is lost.
File systems of three budgets survived it among four validators. A larger committee can be given more different entries, so that is no general bound.
By reading, a liar's feed can also use up the room, since fetching is what the room is for. To close those, a validator must limit the news that few others hold.

**That was built, for L2,** as [news on credit](../proposals/news-on-credit.md). On its last commit, `da43baf`, the attack of `a_stranger_cannot_fill_two_validators…` fails: neither validator is filled, and payments go on.
It was [not shipped](../proposals/news-on-credit.md#the-decision), because it slows recovery from an ordinary outage.

## What it cost

A receipt that only its holder has cannot be delivered to such a validator until a checkpoint frees it.

## Tests

`traps/over_budget.rs`, for which the simulator's file systems can now fill, and `the_room_beyond_the_budget…` in `validator/budget.rs`. The three that pass failed without the fix. `a_stranger_cannot_fill_two_validators…` was expected to fail, until the fix below.

## The independent attack

Since L6 was fixed, receipts no longer fill a log. Batches that each hold the run so far do, so the tests now deliver those, and the fix held against them.
By reading, a liar could still have a largest batch of settled slots voted on beyond the budget, and logged for one new transfer. Such a validator now refuses batches of over 1,024. That narrows the route, and a liar's feed is still another.

**What is left.** Attackers with a stock of certificates can fill two validators with different ones. If neither's file system holds both, nobody votes, even after the attack. No money is lost.

**What a user can do.** Enlarge the file systems. Three times the budget was enough among four validators.

## A share for each that is cut off

**This was built in `2fb230c4`, and taken out,** since it stalled payments with no liar: see [Z7810](Z7810-a-laggard-stops-at-its-share.md). Its tests are expected to fail again.

**The rule.** An eighth of the budget is kept for catching up. While no quorum has answered it for 3 s, a validator logs at most an `n`th of that from feeds and deliveries, between two checkpoints. So all the differences fit.
By default that is 576 MiB among four, and 23 MiB among 100. The limit ends as soon as a quorum answers, so unlike news on credit it cannot hold up a read or a cut.

It ends the attack as it was found, by a stranger, a listed gateway or a liar's feed. `a_stranger_cannot_fill_two_validators`, `a_liars_feed_cannot_fill_two_validators_that_are_cut_off` and, on real processes, `one_that_hears_from_no_quorum_…` all failed without it.

**It costs** a laggard time while over `f` are down: beyond its share, it catches up only once they are back. A restart begins the count again.
In the lab's `siege`, at 300 payments a second with one of four dark, all 6,000 were confirmed, with a p99 of 44 ms against 45 without the rule. That was one run each, of debug builds on a busy machine, and nobody was cut off in it.

### Still open

Validators that do hear from a quorum can be filled faster than they fetch from each other. `nor_two_whose_links_carry_polls_and_no_entries` is expected to fail. [A liar's feed](KN11-liars-feeds-stop-votes.md) does it with no fault in any link. Operators must then raise the budget.

| Idea | What came of it |
|---|---|
| A cap on each feed, whoever answers | Built in three ways, and run. Each failed: see [KN11](KN11-liars-feeds-stop-votes.md#three-caps-that-failed) |
| A cap on deliveries between two checkpoints, whoever answers | Only argued. Among 100, one stranger would use it up in 6 s, and keep honest receipts out for the rest of each turn |
| Count a peer as in touch only if it keeps up with our feed | Only argued. Two that are each ahead of the other would wait for each other. And a poll says what was listed, and not what is held |
| **A full validator settles in memory only,** and signs | Only argued, below |

**Why settling in memory fails.** Its votes, barriers and reports could wait meanwhile, and a private snapshot could keep what it signed through a crash. The trouble is the chain: every later state that it signs must contain this one.
Let a liar give it an entry X, and withhold X afterwards. The state gets no quorum. The validator must now sign only states with X, and has no proof of X to show, so with `f` silent no checkpoint ever comes, on any size of disk.
It cannot take only what an honest peer holds, since the entries that matter have one holder, who may be the liar. To sign only after a quorum has worked out the same state leaves two such states that each have one signer. To choose between those is agreement.

**No cap on sources can be enough at an eighth.** Among four, a liar can vote with each pair of honest validators in turn, while the third is cut off. Each then logs a budget of ordinary payments, and a checkpoint needs one and a half. So votes would also have to stop at two thirds of the budget, and among many at half.
