# Saying what a wallet does not know

> 2027-01-01, `88e8e63`. **Partly holds.** Commands still say when an answer is incomplete. The lasting history that it asks for now exists, so [a
> restored wallet uses that, and exports are gone](../decisions/restoring-from-history.md).

Outside testing found no false receipt, but several true receipts under false headings. `history` listed a part and looked whole.
A restored wallet paid a whole payroll again. An export with a gap, and an audit of the genesis alone, exited 0. Each had one
cause: the program answered from what it held, and never asked whether that was everything.

The full remedy is a history that the network keeps for good. Until there is one, each command compares what it holds with
something that it can prove, and states the difference.

| Question | Options | Choice |
|---|---|---|
| How does `history` know that it is short? | Fetch each missing receipt; compare sums with a quorum read | Sums. Receipts are kept for minutes, and the counters for ever. The opening balance comes from the genesis state, if the folder has it, or else every founding account would look short. |
| How does `payout` know that it may repeat itself? | A "restored" mark in the folder; put the id in each reference; count the slots that this outbox did not sign | Count slots. A mark misses an old backup and a second copy. References belong to the recipient, and cannot be looked up once pruned. Only slots after the payout's last signed row count, so a payout that has begun resumes without a flag. |
| Is a link the rest of an order, or the same link again? | Have the shop add what it has received to the link; ask the payer | Ask. If someone else paid the first half, no sum tells the two apart, and links from other shops would lack the field. |
| Can a restored wallet be safe from a transfer that nothing holds? | Have validators keep refused transfers; first pay oneself, to use up the slot; warn | Warn. Keeping them is free storage for anyone, and a payment to oneself is just as much a rival. |
| Which recipients are refused? | Those off the curve; also those outside the prime-order subgroup | Off the curve. The stricter test would catch 15 in 16 random strings, not half. But ZIP-215 lets such keys sign, so a shop could be paid by a sender that it could not refund. |

A partial answer has its own exit code, 3, so that a script can accept it on purpose.

Looking for more of the same found these: `pay --id` repeated itself after a restore as `payout` did, `finish` exited 0 after a
payment was beaten, `payout` called rows paid that had no receipt, `verify --export` counted a repeated line twice, and
`genesis describe --out` could replace the key that it had just made.

**What is left.** A gap that hides whole senders is noted only in the cursor beside an export, since the file holds nothing but
proofs. A link paid after a restore gets a warning and not a refusal, since the shop's page shows whether the order is paid.
