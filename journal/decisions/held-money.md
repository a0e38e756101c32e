# Why an honest owner's money can be held

> 2027-01-10, `286bb37a`. **A proof, which a second reader, a model, [accepted for a part](../runs/checking-the-proofs-again.md).** It is shared by [K4](../bugs/K4-a-restore-signs-a-rival.md), [W27](../bugs/W27-two-devices-split-the-votes.md), Z3307, [Z1581](../bugs/Z1581-a-gateway-forgets-what-it-let-go.md), [F26](../bugs/F26-an-old-folder-pays-again.md), [U12](../bugs/U12-a-transfer-races-an-opening.md) and [F32](../bugs/F32-cancel-and-a-late-payment-split.md).

[The last proofs](../runs/checking-the-proofs.md) were refused, since they showed only that no wallet avoids the split. This one is about any ledger, and says exactly what it leaves.

## The claim

In each of these cases, under any design, there is a run in which an honest owner loses the use of a payment's amount, though nobody is shown to have been paid.

It assumes:

1. `3f + 1` validators, of which `f` may lie or be silent for ever, and no bound on delay.
2. **One round:** between the payer's word and the receipt there is one request to the validators, and the answers of any `2f + 1` make the receipt.
3. A receipt is final, and its payee can spend the money whenever it is shown.

## Step 1: the owner must sign two things

Let `A` be a signed payment of the whole balance, whose fate the signer of `B` does not know.

| Case | `B` | Why it must be signed |
|---|---|---|
| K4, F26 | Another payment of that money | The signer has lost what it stored, and `A` has reached no honest validator. It sees just what it sees when `A` was never signed, and then it must pay |
| W27, Z3307, Z1581 | The same, from a second device | By 2, neither device leaves a trace before it signs. Each sees just what it sees when it is alone. No order of gateways, and no gateway's memory, changes that: a device must pay when its first gateway is dead, and cannot tell that from one that is cut off from it |
| F32, U12 | Whatever asks for `A` never to be paid | The owner has asked for just that. It may be any message, and begin any number of rounds |

## Step 2: three runs that look alike

Divide the validators into `P`, `Q` and `S`, of `f` each, and one more, `p`. `A` reaches `P` and `p` first, and `B` reaches `Q` first. By 1 and 2, each must vote for a payment that it sees first: in the run where that is alone and `f` others are dead, its vote is needed.

| Run | The faulty | What exists |
|---|---|---|
| 0 | `S` is dead | No receipt |
| A | `S` lies: it votes for `A`, tells only the holder, and falls silent | A receipt for `A`, by `P`, `p` and `S` |
| B | `p` lies: it also votes for `B`, and tells only the holder. `S` is honest and slow, and saw `B` first | If `B` is a payment, its receipt, by `Q`, `S` and `p` |

The owner, `P`, `Q` and `p` exchange the same messages in all three, for as long as we like. Whatever a design does in run 0 it does with those alone, in finite time. So it does the same in runs A and B.

- It cannot return the money to the owner, or pay `B` with it: in run A, `A`'s payee can spend it too.
- If `B` is a payment, it cannot pay `A` with it either, by run B.

So where `B` is a payment, the money stays held in run 0 for ever. Where `B` calls `A` off, the owner never gets it back. ∎

## What this leaves

**Giving way.** Where the owner can afford both rivals, or `B` only calls `A` off, another ledger could let the owner *pay* held money to `A`'s payee. The owner still never has it back, so that helps only one who still owes that sum. Today such an owner pays again, and is out of pocket by the hold. This is not proved impossible, and is not built. [One design](a-paying-opening.md) has a model.

We worked through it for F32. Validators that voted for a call-off would have to vote for the payment after all, so "cancelled" needs a second round, in which those that locked the payment vote for the call-off.
Their first votes still exist. So a vote that is released by the owner must be of a second kind, which never adds up with a first one: otherwise `f` old votes, `f` released ones and `f` liars certify a payment that was cancelled.
That is a change of view in the safety rules, with a new kind of receipt for every verifier.

**A second round.** Without assumption 2, an owner's devices could first agree on each slot's contents, with the validators as acceptors, and sign only that. That would end K4 and W27 for devices that are online, at one more round trip for every payment. It does nothing for F32, or for an offline signer.

**Odds.** One order of gateways for all regions (Z3307), a gateway that keeps a log (Z1581), and a signer that notes its last slot outside its folder (F26) would each make the run rarer. None removes it, and none is built.

**Reserves.** That each new lane also costs a reserve is our design's choice.

## The sentence for the security page

"If a key signs a payment and then a rival or a call-off without knowing the first one's fate, as after a restore or on two devices, `f` silent validators can leave that amount held for good: with one round of votes, no design can give it back."
