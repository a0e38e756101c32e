# Z665: A wallet signed any blank row that was planted in its outbox

> 2027-01-08, `031a41dc`. **Fixed.**

## How it showed

Blank signatures, which were added for outside signers, were filled in by an ordinary key too. Whoever could alter the folder or a backup of it, with no passphrase, had a payment signed at the next unlock.

## The fix

A key at hand sends no blank row, and its user can cancel that. An outside signer, TypeScript's wallet and the treasury still trust their stores.

## Tests

`a_key_at_hand_signs_no_row_that_it_finds_blank`.
