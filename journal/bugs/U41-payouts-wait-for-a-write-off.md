# U41: Payouts wait for an operator once an earlier one's receipt is gone

> 2027-01-09, `619b9194`. Rank 3. **Open.**

**Found by** a model, as a tester of `619b9194`, among the limits that the documents admitted.

**How it shows.** After a long outage with no indexer, a slot has settled and nobody has its receipt. Later payouts wait for a write-off. And an invoice whose payer signed twice is held until someone cancels it.

**Why no fix is possible.** A read gives only sums, and a rival of the same amount leaves the same ones. If a rival took that slot, another copy of the service may have paid any request, so to send one may pay it twice.
In the invoice's case, validators hold the same locks whether or not the payer has a certificate. So to expire it may deny a payment that was in time.

**Test.** `a_payout_whose_receipt_is_gone_holds_up_no_other`, in [`pruned.rs`](../../crates/merchant/tests/service/pruned.rs), is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the held invoice follows from J21, but it is our choice that receipts are pruned and that a read gives only sums.

A later attempt found nothing that the shop can do alone. To take later payouts and sign none would pass the test, and pay nobody. To sign them when the sum matches the outbox is right unless another copy of the key sent the same amount, which is just when a request may have been paid elsewhere.
It takes a hash of each account's transfers in the ledger, which is a new version of the rules.
