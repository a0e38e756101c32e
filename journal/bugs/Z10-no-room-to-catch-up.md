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

`traps/over_budget.rs`, for which the simulator's file systems can now fill, and `the_room_beyond_the_budget…` in `validator/budget.rs`. The three that pass failed without the fix. `a_stranger_cannot_fill_two_validators…` is expected to fail.

## The independent attack

Since L6 was fixed, receipts no longer fill a log. Batches that each hold the run so far do, so the tests now deliver those, and the fix held against them.
By reading, a liar could still have a largest batch of settled slots voted on beyond the budget, and logged for one new transfer. Such a validator now refuses batches of over 1,024. That narrows the route, and a liar's feed is still another.

**What is left.** Attackers with a stock of certificates can fill two validators with different ones. If neither's file system holds both, nobody votes, even after the attack. No money is lost.

**What a user can do.** Enlarge the file systems. Three times the budget was enough among four validators.
