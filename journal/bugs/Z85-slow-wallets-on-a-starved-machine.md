# Z85: Two wallet commands took over 30 s, beside two liars on an overloaded machine

> 2027-01-02, `f223461`. **Open.**

## How it showed

[The outside check](../runs/checking-every-promise-again.md#on-f223461), with `-seed 35 -faulty worst`, broke `D51/direct` and `D48/after-restore` once each.
A payment with `--direct` took 46 s of time with a quorum, and a payout from a restored wallet 52 s, where 30 are allowed. Both succeeded in the end, and no check of safety broke.

## The cause

It is not known. Both waits span a storm of kills, two blackouts, a split and a kill. Each try that ran its course ended `unanswered` or `pending`, which is true, until the last.
The whole network was slow then: plain reads took up to 43 s by the clock, and plain payments 27 s, though those kept their limits. A command needs a read and then a payment, and gives up on either after 15 s.

The machine is the likely cause. Its load average passed 700 on 32 cores, and syncs were stalled for 14 s of each wait. Beside two liars, a quorum needs every honest validator.
But those 14 s do not cover the excess of 16 s and 22 s, so a fault in the product is not ruled out. A run with `-seed 14 -faulty worst` had passed on `d7f8038`.

## The fix

None has been tried. Play that seed on a quiet machine first, and see what the slow reads wait for.

## What it cost

Nothing.

## Tests

**No test shows it.** It was seen once, and there was no time to reproduce it.

## The independent attack

Nobody has attacked it.
