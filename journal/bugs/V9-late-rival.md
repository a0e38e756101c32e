# V9: A late rival hides from a read a payment that every validator has locked

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

All four validators voted for a payment, and its sender then showed a rival that none accepted. A read answered 0, flagged as undecided, half a second before the validators settled the payment.

## The cause

A proof of equivocation alone ended a read's wait.

## The fix

When an account is first indexed as frozen, its lock is due for a try at once, and collectors do not put that off. Reads wait up to a second for it. The tries stay within the period's limit for frozen accounts.

## What it cost

Each new freeze can delay its recipient's reads by a second. If the votes are split ([J21](J21-split-vote-read.md)), or the try takes longer, the read is flagged as before.

## Tests

`a_late_rival_does_not_hide_a_payment_that_every_validator_has_locked`, which failed before the fix.

## The independent attack

In the simulator, the payment was the second of a run, with the rival in its own slot or in the one before, with none or one dark, and with or without a restart of all. All eight reads counted it, and one was flagged as well. The test fails without the wait.
Many senders frozen at once were not tried.
