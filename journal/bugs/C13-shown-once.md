# C13: A restored wallet is wedged by a transfer that is shown once

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A restored wallet adopted a pending transfer, and was stopped. Nobody showed it again. `finish` then found nothing, and `pay` failed on a taken slot.

## The cause
The row lay beyond the tally, and only rows before the tally were sent.

## The fix
A row at or past the tally makes the wallet catch up, and catching up sends every row. The TypeScript wallet has no tally, and always finishes the claim for its next slot.

## What it cost
Nothing.

## Tests
`a_restored_wallet_is_not_wedged_by_a_transfer_that_is_shown_once`, in `cli/tests/hostile_gateways.rs`. Outside testing's case failed before the fix, and passed after it.
