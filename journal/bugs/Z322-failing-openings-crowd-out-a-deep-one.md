# Z322: Two staked accounts could keep a deep row's opening out of every batch

> 2027-01-08, `bab063bd`. **Fixed.**

## How it showed

It was found by [attacking lanes](../incidents/attacking-lanes.md), before any release. Two accounts with 4,096 locks each put failing openings in ten batches. A third account's proper opening was refused in all ten. Only a staked account with over 16 locks can be hit, such as an exchange whose run has frozen.

## The cause

One vote walks at most 8,192 locks for its openings, and took those in order of address. An attacker can choose low addresses, and an opening that fails costs nothing.

## The fix

The places go by a lot that is drawn from the batch's header, so validators agree on it ([`walk.rs`](../../crates/safety/src/lanes/walk.rs)).

## What it cost

A hash for each deep row's opening, and one more pass over a batch that has any. An attacker with `k` full stakes still leaves such an opening only about two tries in `k + 1`, at a gateway that it can reach.

## Tests

`failing_openings_of_deep_rows_do_not_keep_another_out_of_every_batch`, in [`tests.rs`](../../crates/safety/src/lanes/tests.rs).

## The independent attack

Whoever found it wrote the fix. Nobody else has attacked that.
