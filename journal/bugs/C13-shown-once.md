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

## The independent attack
A restored wallet was shown two pending transfers once, and died: in Rust at each of its waits, and in TypeScript at each of 26 uses of its store. It then paid once each time.
The first is `wherever_a_restored_wallet_dies_transfers_that_are_shown_once_do_not_wedge_it`, in `client/tests/sdk/copies.rs`.
