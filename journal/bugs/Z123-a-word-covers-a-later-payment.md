# Z123: The user's word covers a payment that is made while the command waits

> 2027-01-02, `87cdb13`. **Fixed.**

## How it showed
`lantern pay --id rent --not-paid-before` waited for its passphrase. Another copy of the wallet paid that id meanwhile. The command then paid it again, though the first payment had its stamp.

## The cause
The command makes a review, and then signs with a wallet that makes none. That wallet caught up with the account once more, and looked at nothing that it found. `--paid-before` took the same route.

## The fix
The command gives its word with `Wallet::not_paid_so_far`, which covers only the slots that the review counted. Later ones are reviewed as usual.
Rust's `not_paid_before` and TypeScript's `notPaidBefore` are for a call that is made at once, and are unchanged. The browser wallet reads its check box when Pay is pressed.

## What it cost
If another copy pays just then, and no indexer shows what, the command says `unsure` in spite of the flag. Check again, and repeat it.

## Tests
`the_word_that_a_payment_is_new_does_not_cover_a_wait_for_the_passphrase`, in `cli/tests/restoring.rs`, failed before the fix.

## The independent attack
A reviewing model [paused the command at each of its first requests](../runs/wallets-last-round.md#pauses), with `--not-paid-before`, while another copy paid the same id, link or rows. `--paid-before` and the other three wallets were only read.
