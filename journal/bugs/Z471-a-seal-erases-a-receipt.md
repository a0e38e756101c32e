# Z471: A liar's seal erases an honest payment's receipt

> 2027-01-08, `21e04bab`. **Open.** No network runs the rule.

## How it showed

In [the attack on the gate](../incidents/attacking-the-gate.md). One liar first uses up its 24 MiB of the turn's allowance. It then collects votes on an honest payment, has it sealed, and sends the seal ahead of the certificate.
The money arrives, but no honest validator serves the receipt, not even an archive that the payer then delivers it to. A merchant credits an invoice only on a receipt.

## The cause

A signer that cannot afford the entry checks it and throws it away, trusting the maker to keep it. Once the seal has settled, the certificate has no news, and is not logged.

## The fix

There is none, so the gate and seals are off. Logging late certificates is not enough, since only the liar may have one.
Signers could log a receipt for what they sign. But that takes some 5 KB for each sender among 100, and a liar can hold the seal until those are pruned.

## What it cost

[L2](L2-spoiled-turns.md) and [Z10](Z10-no-room-to-catch-up.md) are open again.

## Tests

`a_liar_erases_no_receipt_where_seals_are_signed`, in [`seals.rs`](../../crates/sim/tests/traps/seals.rs), is expected to fail.

## The independent attack

There is no fix to attack.
