# Z120: `finish` succeeds, and never says that a payment was beaten

> 2027-01-02, `bf02e51`. **Fixed.**

## How it showed
A payment was left pending, and another copy of the key took its slot. A first `lantern finish` saw the slot settled, and was shown no receipt. A later one fetched the receipt, and printed `"beaten": 0` with exit code 0.
Only `lantern history` said that the payment had not been made.

## The cause
`finish` reported only on rows that were pending when it began, and only if it succeeded. Since [Z82](Z82-a-late-receipt-is-given-up.md) it also learns the fate of earlier rows.
The news was lost too if `finish` then failed on a later row, or if `pay` or `payout` learnt it while finishing an earlier payment.

## The fix
`finish` compares every row's fate before and after, and reports each that it found beaten, or settled with no receipt, even if it fails. Any other call that finds a row beaten logs a warning.
The TypeScript SDK and the browser wallet have no such report: they show each payment's state.

## What it cost
One more query for each receipt that is stored. A row is reported once, so a command that is killed just then still leaves it to `history`.

## Tests
`a_finish_that_learns_late_that_a_payment_was_beaten_says_so`, `a_finish_that_learns_that_a_payment_was_beaten_and_then_fails_says_so` and `a_later_payment_that_learns_that_an_earlier_one_was_beaten_warns_once`, in `cli/tests/hostile_gateways.rs`, failed before the fix.

## The independent attack
A reviewing model read the fix and its twins in the other wallets, and reran its tests. That found nothing. No new case was run.
