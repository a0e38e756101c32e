# Z10: Deliveries leave full validators no room to catch up, and the network halts for good

> 2027-01-02, `9a3200f`. **Partly fixed.**

## How it showed

It was found by attacking the room that [K8](K8-full-validator-waits.md) keeps for going beyond the budget. In the simulator, a sender and one liar put by the receipts of a long run, which were then [logged by their square](L6-run-logged-by-its-square.md).
While the validators could not reach each other, a stranger delivered 900 of those to one validator, and 30 of another run to a second. Then it went away, the network healed, and the liar stayed silent.
A hundred turns later nobody voted. The file systems were a seventh larger than the budgets, as the guide advises. A real validator, with its peers down, took deliveries up to ten times its budget, where the test stopped.

## The cause

A validator that went beyond its budget took deliveries again, so the stranger filled its file system. It could then fetch nothing. But a checkpoint needed it to hold the second validator's transfers, and only a checkpoint frees room.

## The fix

Beyond its budget, a validator answers `Busy` to deliveries, but for a listed gateway's own batches (`DiskPressure::Overdrawn`). It still takes certificates for batches that it voted on, since those release locks.

And a validator takes news that few others hold only [on credit](L2-spoiled-turns.md), even while it is cut off. So what it must fetch to catch up no longer grows with the others' budgets. The stranger above now gets 2 MiB into each.

## What is left

The credit of all honest validators together must fit beyond the budget. [By argument](../../docs/design.md#when-attackers-keep-ledgers-apart) that is 130 MiB among 4 validators, 1.4 GiB among 31 and 8.3 GiB among 100.
A seventh of the default budget is 2.3 GiB, of which votes may take a quarter, so it is enough for about 30. With less room the network can still halt until file systems are enlarged. No money is lost.
Liars can also add about 1 GB an hour at a validator that they keep cut off from a quorum, since following must go on there.

## What it cost

A receipt that only its holder has cannot be delivered to such a validator until a checkpoint frees it.

## Tests

`traps/overdrafts.rs`, for which the simulator's file systems can now fill, and `the_room_beyond_the_budget…` in `validator/budget.rs`. `nor_fill_two_validators…` was expected to fail, and now passes.
`credit_fits_in_any_file_system…` in `sim/tests/credit.rs` shows what is left, and is expected to fail.

## The independent attack

Since L6 was fixed, receipts no longer fill a log. Batches that each hold the run so far do, so the tests now deliver those, and the fix held against them.
By reading, a liar could still have a largest batch of settled slots voted on beyond the budget, and logged for one new transfer. Such a validator now refuses batches of over 1,024. That narrows the route, and credit bounds a liar's feed. The attack on credit itself is on [L2's page](L2-spoiled-turns.md#the-independent-attack).
