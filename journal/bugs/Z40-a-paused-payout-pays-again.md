# Z40: A payout that was paused pays rows again

> 2027-01-02, `f5de1a1`. **Fixed.**

## How it showed
A payout hung after its first 4,096 rows. Its operator restored the wallet and went on there. The first process woke, and paid the next row a second time.

## The cause
`pay_all` looked for other copies' payments once, before it began. Each later run caught up with the account's sequence, and signed without looking at what had moved it.

## The fix
Each run is reviewed before it is signed, against the slots that were used since the payout began. `--not-paid-before` does not skip that, since it is a word about the past.
TypeScript and the browser wallet have no payouts, and claim only the slot that they have just reviewed up to.

## What it cost
No more reads than before. A payout stops, as `unsure`, if one of its own rows settles and nobody shows the receipt.

## Tests
`a_payout_that_was_paused_does_not_pay_what_another_copy_paid_meanwhile`, in `cli/tests/restoring.rs`. It failed before the fix, both with the caller's word and without.

## The independent attack
The review after the last run was still skipped by `--not-paid-before`. So a beaten row that another copy had paid in the next slot was reported as unpaid, with advice to pay it under a new id. `Wallet::pay` did the same.
Both now review the slots since they began. `a_word_about_the_past_does_not_have_a_paid_row_called_unpaid`, in `client/tests/sdk/copies.rs`, failed before that.
