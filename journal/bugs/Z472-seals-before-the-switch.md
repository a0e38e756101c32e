# Z472: Seals were signed in networks that had not switched them on

> 2027-01-08, `21e04bab`. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

## How it showed

By reading, in [the attack on the gate](../incidents/attacking-the-gate.md).

## The cause

Only the allowances asked for the protocol. So a liar could get a seal in any network, and show it to an honest validator that had not signed. That one's feed would then hold an entry that older builds cannot read.

## The fix

Where the gate is off, a validator neither offers a seal nor signs one. One that a quorum has signed still settles, so stores that hold any still open.

## What it cost

Nothing.

## Tests

`a_liar_erases_no_receipt_under_the_rules_that_ship`, in `seals.rs`. It checks that nobody signs.

## The independent attack

None has been made.
