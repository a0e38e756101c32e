# Z470: A stock of certificates with no padding puts off checkpoints

> 2027-01-08, `d1814197`. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests. The attack itself is part of [L2](L2-spoiled-turns.md), which is open.

## How it showed

It is what [the gate](../decisions/the-gate.md) leaves of [L2](L2-spoiled-turns.md), and was known when that was designed.

## The cause

A seal strips padding. If there is none, it is as long as the entries, and slower to make than they are to fetch. One source's 24 MiB is 260,000 transfers, which take 16,000 reserves to put by.
Among 100, sealing them takes their holder 80 s or more. No checkpoint is made meanwhile, if the liars are silent.

## The fix

There is none. A smaller allowance would lengthen honest recovery, in which one holder's news looks just the same. [The security guide](../../docs/security.md#a-stock-of-certificates) states the price.

## What it cost

Nothing was changed.

## Tests

`a_stock_with_no_padding_puts_off_no_checkpoint`, in `siege.rs`, is expected to fail. It also checks that a checkpoint comes in the end.

## The independent attack

There is no fix to attack.

**What is left.** `f` validators with a stock of certificates can put off checkpoints, reads and rejoining by about a minute for each 6,000 to 12,000 reserves that they tie up. If the disks fill meanwhile, payments pause. No money is lost.

**What a user can do.** Choose the reserve with care, and [size the budget](../../docs/security.md#a-stock-of-certificates) for it.
