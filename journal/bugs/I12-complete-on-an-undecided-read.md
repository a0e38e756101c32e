# I12: A lying indexer hides a payment, and `history` says complete

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

An indexer hid a payment of 5, and showed another of 5 that the read left out as undecided. The sums agreed, and `lantern history` said complete.

## The cause

The command, `Totals::adds_up_to` and the TypeScript statement all ignored the read's `undecided`.

## The fix

None of them calls a history complete on such a read. The command and the statement first deliver the receipts that the undecided list names, and read again.

## What it cost

Whoever leaves an undecided payment to an account keeps its history from being called complete: the command exits with 3.
One frozen customer did that to a shop for ever, with no attacker. So the command and `Totals::prove` now make sure that each row which the list could hide has settled, and then accept a flagged read.

## Tests

`a_history_is_not_called_complete_on_a_read_that_is_undecided` on real validators, a unit test of `Totals`, and one in `statement.test.ts`.

## The independent attack

The test of `Totals` fails without its fix. The command and the TypeScript statement were only read, and no way was found to make either say complete on an undecided read.
