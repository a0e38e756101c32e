# Z124: A command signs on a read from before its passphrase prompt, and can freeze the account

> 2027-01-02, `6e131f1`. **Fixed.**

## How it showed
`lantern pay --id` waited for its passphrase. Meanwhile another copy of the key left a transfer locked at two of four validators. The command then signed a rival for that slot, and the account froze.
If the other copy's payment had settled, a short payout failed instead. `8379158` paid in both cases.

## The cause
[Z85](Z85-slow-wallets-on-a-starved-machine.md)'s fix used the review's read again for an eighth of the timeout, whatever had happened since. That is 2 s by default, and 75 s with `--timeout 600`.

## The fix
A command reads again after it has waited for a passphrase, from the terminal or from a pipe. It keeps the read only if the passphrase is in a plain file, or there is none.
A Rust program that shares a timeout with `Wallet::since` does the same with `after_waiting`. The TypeScript SDK and the browser wallet keep no read between calls.

## What it cost
A named payment with a typed passphrase makes two reads again, as it did before Z85's fix, and both must fit in its timeout.
Two copies that sign at the same moment can still freeze the account, as can one that is paused just after its last read.

## Tests
`no_rival_is_signed_for_a_transfer_that_was_left_half_way_during_the_prompt` and `a_row_is_not_signed_for_a_slot_that_was_used_during_the_prompt`, in `cli/tests/hostile_gateways.rs`, failed before the fix. Both pass with the command of `8379158`.

## The independent attack
It held. A transfer was left at two validators of four during the prompt of a payment with no id, and of payouts of 2 and 20 rows. Each finished it, and paid once. A named payment of the same amount to the same account stopped, and asked whether it had been paid.
`stake` was only read: it makes no review before its prompts, so it has no read to keep.
