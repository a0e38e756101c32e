# Z668: A short receipt can outlive every copy of its certificate

> 2027-01-08, `031a41dc`. **Open.**

## How it showed

Of four, the payer splits the votes, and keeps a certificate. Validator 0 is shown it while cut off, settles it, gives its share, and loses its disk. It recovers from peers that never heard of it. Validator 1 then does the same. With the liar's share that is a short receipt, and only one disk was ever lost at a time. Following feeds does not help, since no feed has it. Among 100 it takes 34 such losses.

## Why it is open

Shares would need a fence, as votes have. That is a new rule of safety, and needs the model first. The locks survive, so the money is held and not spent twice.

## Tests

`a_short_receipt_settles_though_its_signers_lose_their_disks_in_turn` is expected to fail. The simulator has no shares, so it uses the answer on which they leave.
