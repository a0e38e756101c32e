# A paying opening

> 2027-01-10, `7632d766`. **Modelled, and not built.** A model wrote this page. Another [accepted its advice](../runs/second-readings-of-0.4.0.md#a-paying-opening), but found that `next` differs with the order of certificates, so ledgers still split.

When a key signs twice for a slot, a thaw [holds the money for good](held-money.md), and no design can give it back. But it could be paid to the payees, with no consensus. The sketch was:

1. A *paying opening* lists the old lane's stuck transfers, rivals included. Its base covers them all.
2. A validator votes for it only if all its locks there are listed. It then votes for nothing there that is not.
3. To settle it pays each listed transfer that is not yet paid, and spends the old row. `next` and `debited` show which those are.

**As sketched it splits ledgers. With the rules below it does not, in the model. But it breaks a promise that every signer relies on, and money is still held.** We advise against building it.

The model is the commit "Model a paying opening", which the next one takes out. [The patch](paying-opening-model.patch) is the same. Its test is `paying` in `crates/model`, and takes 12 s.

## The model

Four validators, of which one lies. One row can spend 8, in two slots. The owner has signed up to seven payments and openings, and shows them to anyone at any time. Any certificate may be hidden.
Up to two disks are lost, and the liar plants up to two locks in each recovery. Five scenarios hold, in 1.6 million states.

| Property | What it says |
|---|---|
| One ledger | The same certificates give the same ledger, in any order |
| Paid once | What is certified, or listed in a certified opening, is paid once, and nothing else is |
| No overdraft | The row never pays with what a new lane was given |
| Nothing is held | With the liar silent, a list of all that the owner signed gets a quorum. This is asked only before any recovery or opening, and of a list that is affordable and passes rule 4 |

## The rules

Each has a planted mistake that breaks a property: 14 in all.

| | Rule | In the sketch | Without it |
|---|---|---|---|
| 1 | The list holds all of the voter's locks, and it then votes for no other payment in that row | Yes | An unlisted payment is certified, and is paid only where it comes first |
| 2 | The opening names a *start*: a slot, and the sum debited before it. It is parked until the row gets there | No | Where it comes early, it spends the row under a certified payment |
| 3 | The list holds all that has *settled* at the voter from the start on. The voter must find that in its log, and not judge by the counters | No | A settled payment has no lock. An unlisted one of the same amount passes for its listed rival |
| 4 | No two choices of winners add up to the same | Only for equal rivals | Rivals of 1 and 2 in two slots: 3 has been debited, and nobody knows to whom |
| 5 | The base covers the sum of the list. An opening of today must leave that much, and the list must fit under one that is locked or settled | The sum | The row is overdrawn |
| 6 | To settle pays only what the counters show unpaid, and spends the row | Yes | A payee is paid twice |
| 7 | A second list gets a vote only if it equals the first | No | Two are certified, and the first to arrive spends the row |
| 8 | A lock with `has_more` refuses every list | No | The dropped rival is the certified one |
| 9 | A recovery takes on locked lists | Implied | As 7 |

## What it cannot give

The model has a trace for each of the first five.

1. **A receipt no longer shows that its rival is unpaid.** B is certified, and a list of A and B is certified too, so both are paid. Today's rules keep that promise in the same model.
   By argument, no rule mends this, since voters cannot tell a hidden certificate from a split. So a second device that sees B's receipt calls A lost, and pays it again. And a call-off's receipt no longer means `cancelled`. Our signers reason so.
2. **A list that lacks one rival spends the only try.** Once one honest voter has locked it, rule 7 keeps the whole list from a quorum. The two devices that caused the split are the likeliest to differ.
3. **A recovery can spoil a whole list.** A rival settles, and a newcomer has it only in a checkpoint. That one refuses the list by rule 3, and the list's voters refuse a later start by rule 7.
4. **It is too late after an opening of today,** which left only the heaviest rival's amount. So it pays out nothing that is held now.
5. **A dropped rival ends it,** by rule 8. By reading, a liar can set that flag on any pair.
6. Rivals that the owner cannot afford together, or whose sums repeat, cannot be listed.

After 2 or 3 the owner thaws as today. But rule 5 then holds the *sum* of the rivals, where today holds the heaviest, or nothing if one has won.

## For the second reader

The model has no runs, reserves, credits, reads, checkpoints or payments in the new lanes, and a recovery is one step. So attack these:

- Reads. A payee's read must wait for a lock on a list, or be flagged, and a shop's proof that an invoice was not paid must count it.
- A listed payee with no account, and an amount below the reserve. Whether it exists depends on the order of other certificates.
- `next` after the row is spent. A checkpoint's count of transfers, undo and `Settled` all take a slot for one transfer.
- Rule 4 is a search of subset sums, which every voter and settler must make. It needs a small bound on the list.
- Locks that a liar plants past a gap, or beyond the funds. Rule 1 demands them, and rule 5 cannot pay for them.
- Whether a fourth counter in the row, a hash of what it has paid, would replace rules 3 and 4, and loosen 7. It would change every checkpoint.
- Whether limit 1 is truly forced.
