# V11: An empty genesis account closes at a checkpoint

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

By reading, in outside testing. A checkpoint drops an account that was never paid. A locked payment to it then looks dormant, and a read skips it with no flag.

## The cause

`assemble` leaves out empty accounts, but `verify` without `--balances` accepted a state that had one.

## The fix

`verify` refuses it.

## What it cost

Nothing.

## Tests

`an_operator_catches_an_opening_state_that_assembling_would_never_make`.

## The independent attack

With the check taken out, the test fails.
