# Reviewing the merchant's lanes, table, proof and refunds

> 2027-01-08, `635bbfac`. **Holds.**

A reviewing model that had not written them read these changes, and wrote tests for what looked wrong. The suite's committee has learnt to answer for lanes, but it certifies any opening and shows no lock. So failed and rival openings, and a thaw with two instances, were only read.

## What broke

| What happened | Now |
|---|---|
| A payout was confirmed when a rival had its slot and the receipt was pruned. | [Z340](../bugs/Z340-paid-without-a-receipt.md), and what is left of it, [Z341](../bugs/Z341-a-write-off-trusts-the-sum.md). |
| If a lane closed with a signed payout in it, and a receipt there was gone, the books learnt for ever, and a write-off answered `catching_up`. | A write-off crosses lanes, and sets their floors from the reads that gave its sum. |
| If a held payout won in a closed lane and its receipt was gone, it stayed `signed`, the balance was too high, and a write-off did nothing. | A write-off covers closed lanes too. |
| With `refund_late`, a new late payment also brought back the invoice's late money from before the setting. A payer who had been repaid in cash could be repaid again. | It leaves alone what was recorded before it was set. |
| The dashboard counted payments to oneself as received. | It leaves them out. |

## What held, by reading only

| Tried | Why it holds |
|---|---|
| A restore that replays a held payout after it was freed, signed again or cancelled | A later lane's slot, or a cancellation's `resolved_below`, outranks the old signature. |
| A rival that wins in a closed lane, and names a payout that awaits approval | The payout takes that slot, and is not signed again. |
| An opening, a refund or a webhook that leaves without meeting the table | Each is appended before the books commit, and is sent only from them. |
| A crash in `lantern merchant send-log` | Before the table commits, the service refuses to start until the command is repeated. After that, a repeat halts signing, which is needless but safe. |
| A comparison that spans a restore, or another instance's | Its era or its round no longer matches, so it is dropped. |
| A refund's id in a late lane | Sequence numbers have 53 bits, and the id has room for 56. |
| `refund_late` on two leaders, or after a restore with its log | The key names the payment, and the amount is bounded by the late money and the surplus. |

## Suspected, and not tested

- After a restore that has lost the send log too, a person's refund comes back as `discovered`, and `refund_late` may ask for that money again. Signing is halted then, and the new refund is among the pending payouts that the operator must check.

## The look at a recipient

It is one request to a gateway, and becomes a quorum read only if that says that the account is contested. Requests already make it side by side.
Remembering the answer for some seconds would miss an account that has just frozen, which `a_withdrawal_to_a_frozen_account_waits_for_a_second_key` forbids, and an exchange seldom pays one recipient twice in that time. So it was left as it is.
