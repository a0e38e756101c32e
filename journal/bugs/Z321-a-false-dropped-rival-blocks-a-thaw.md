# Z321: A false report of a dropped rival blocks a thaw

> 2027-01-08, `bab063bd`. **Open.**

## How it showed

An owner signs a payment of 30, and a rival that it cannot afford. A liar reports both to a validator that has lost its disk, and says that it has dropped a third. That validator then votes for no base. With `f` others silent, the account stays frozen. No money is lost.

## The cause

A dropped rival may be for anything up to the heaviest that was kept, so [the reach](../../crates/protocol/src/reach.rs) counts all that the row could pay. A credit helps only once the row can afford the heaviest, and a base above it.

## The fix

There is none yet. An honest validator that has itself recovered reports just the same, with two rivals, so the claim cannot be checked. If every merge kept eight, a report with fewer could be disbelieved. The owner would then have to sign eight rivals first, and a recovery could take four times the memory.

## What it cost

Nothing was changed.

## Tests

`a_false_report_of_a_dropped_rival_does_not_block_a_thaw`, in [`tests.rs`](../../crates/safety/src/lanes/tests.rs), is expected to fail. It first shows that the same report without the claim blocks nothing.

## The independent attack

There is no fix to attack.
