# Z325: A blocked payment could be missing from the undecided list and its bound

> 2027-01-08, `10b4bf1b`. **Fixed.**

## How it showed

It was found by [the second attack on lanes](../incidents/attacking-lanes.md#a-second-reading), before any release. A liar planted an owner's lock on slot 5 in a recovery. The owner's payment in slot 0 was blocked, and then settled. Its next, of 30 to a shop, was certified in secret and blocked too. The validator passed over that lock, yet gave the shop an empty list with an `unlisted` of zero. That lasts until the lock is overdue, which takes 700 ms or more.

## The cause

A frozen lane's recipients were indexed again only if its contest, its last lock or its number of locks had changed. That rested on "a frozen account loses no lock". It held for rivals, since a lane is indexed as thawed when its slot settles. A blocked lane stays indexed as blocked. It lost one lock and gained one below the planted one, and so looked the same.

## The fix

The index compares the first lock, and not the last (`extent`, in [`overdue.rs`](../../crates/validator-rules/src/replica/overdue.rs)). Locks go in order, so the same first lock and the same number mean the same locks.

## What it cost

Eight bytes for each overdue lane.

## Tests

`a_list_allows_for_a_blocked_payment_that_took_the_place_of_a_settled_one`, in [`gaps.rs`](../../crates/sim/tests/traps/lanes/gaps.rs).

## The independent attack

Whoever found it wrote the fix. Nobody else has attacked that.
