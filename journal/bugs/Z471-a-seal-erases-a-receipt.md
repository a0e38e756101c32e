# Z471: A liar's seal erases an honest payment's receipt

> 2027-01-08, `21e04bab`. **Fixed.** It was a bug of the gate, which no network ran, and which [was taken out](../decisions/taking-the-gate-out.md) with its tests.

## How it showed

In [the attack on the gate](../incidents/attacking-the-gate.md). One liar first uses up its 24 MiB of the turn's allowance. It then collects votes on an honest payment, has it sealed, and sends the seal ahead of the certificate.
The money arrives, but no honest validator serves the receipt, not even an archive that the payer then delivers it to. A merchant credits an invoice only on a receipt.

## The cause

A signer that cannot afford the entry checks it and throws it away, trusting the maker to keep it. Once the seal has settled, the certificate has no news, and is not logged.

## The fix

Since 2027-01-09 [a seal is a receipt](../decisions/seals-that-are-receipts.md). Its signers sign a new batch of the certified runs, in the form of an ordinary certificate. So whoever settles from it has a receipt for each transfer.
That page has the options that we turned down. One was to seal only contested lanes, which still loses a contested payer's receipt.

## What it cost

Nothing with the gate off. With it on, a starved validator among ten makes about half as many seals, and a sealed receipt bears the seal's date.
The gate stays off, so [L2](L2-spoiled-turns.md) and [Z10](Z10-no-room-to-catch-up.md) are still open.

## Tests

`a_liar_erases_no_receipt_where_seals_are_signed`, in `seals.rs`, was expected to fail, and passes. `a_contested_payers_sealed_payment…` is the case that nobody can finish. Both catch the planted bug `seal-gives-no-receipt`.

## The independent attack

None has been made on the fix.
