# Spending past a contested slot

> 2027-01-01, `2b20ffd`. **Unsound.** As written, it lets an account be overdrawn: see [why](#why-it-is-unsound). Do not build it.

Nothing here is built, and it has not been model-checked.

## Why it is unsound

Step 2 below notes that a certified transfer is either in one of the lists, or has been settled by a list's signer. But the escrow counts only the first kind.
Take four validators, of which A, B and C are honest and D is Byzantine, and an account that holds 1,000.

1. A, B and D certify a transfer of 900 in slot `s`. The owner delivers the certificate to A alone, which settles it, and so drops its lock.
2. The owner signs `Skip`, and collects the lists of A, C and D. A no longer has the lock, C never had it, and D hides it. So the escrow is zero.
3. B and C have not yet fetched the certificate, and still see a balance of 1,000. With D, they certify the resume, and then a transfer of 1,000 in the new lane.

Certificates for 1,900 now exist, from an account that held 1,000. A repair would have each list also say what its signer has settled, and make voters catch up with that first.
Nobody has worked that out. The rest of this page is the proposal as it was written.

## The problem
A sender signed T1 and T2 for slot `s`, and neither has a certificate in sight. The account cannot send again. Unlocking is
unsafe: with 33 liars, either might be certified in someone's pocket. But if the account holds 1,000 and each transfer is
for 10, then 990 is not in doubt.

## The idea
Do not decide the slot. Step over it, and set aside enough to honour whichever certificate may exist. At most one exists,
so the largest amount is enough, not the sum.

1. The owner signs `Skip { account, s }`. A validator that sees it stops voting on any transfer of the account from `s` on,
   durably, and signs a list of its locks there.
2. The owner collects a quorum of those lists. Every transfer that is certified, or ever can be, is in one of them or was
   settled by its signer, since a quorum has stopped voting. The *escrow* is the sum, over the slots listed, of the largest
   amount locked in each.
3. The owner signs `Resume { account, s, the lists }`. It opens a new *lane* for the account, with its own sequence from
   zero, which may spend the balance less the escrow. A resume takes one slot, so only one is certified.
4. A certificate for the old lane that turns up later is paid from the escrow. The rest of that slot's escrow then returns
   to the balance.

No certificate is voided, no balance goes negative, and nobody agreed on an order.

## What is hard
- The owner can equivocate on the resume too, with different lists. Then it is frozen again, by its own act. It may skip
  that slot in turn, so an honest mistake is never final.
- If no certificate ever turns up, the escrow is lost for good. Freeing it is deciding the slot, which is consensus.
- Liars can pad their lists only with transfers that the owner signed, so they cannot inflate the escrow beyond the
  owner's own mistakes.
- The ledger must remain a function of the set of certificates. The old lane's transfers and the resume have to commute,
  so the escrow must be defined by the resume's contents, not by a validator's state when it arrives.
- Reads gain a fourth counter, and checkpoints a table of escrows.
