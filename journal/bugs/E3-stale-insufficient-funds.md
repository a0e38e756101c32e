# E3: A gateway said `insufficient_funds` of a transfer that was funded and locked

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

Two models found it, as testers of `619b9194`, and E5 is the same bug. A payment overtook its money. The money came, two of four validators locked the payment, and the others went down. Ten seconds later the gateway answered `insufficient_funds`, and would forward a rival. The payment then settled unasked, or the rival froze the account.

## The cause

A round that gave no reason left the last one standing, even if all its votes accepted the transfer.

## The fix

A "not yet" lasts only until the next round. If that has no quorum, the transfer waits out the outage as any other does. No such reason is given while [the count of E2](E2-retry-frees-a-locked-slot.md) says that a validator may hold the transfer.

## What it cost

One validator that votes for everything, or that turns whole batches down before a quorum has voted, makes the answer `pending` where it was a reason.

## Tests

In `rivals.rs`: `an_old_refusal_is_not_said_of_a_transfer_that_has_been_locked_since` and `a_new_refusal_does_not_undo_an_earlier_sending`.
