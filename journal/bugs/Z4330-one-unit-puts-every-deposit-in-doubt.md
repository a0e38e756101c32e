# Z4330: One unit that validators cannot place fails a shop's `/health` for good

> 2027-01-10, `4ea06a47`. Rank 3. **Fixed.** No release had it.

**Found by** a model, in a run of the outside check.

**How it showed.** With nothing missing, `may_be_missing` rose to 737.15, and `/health` stayed at 503. The only payments that named nothing were the shop's own proofs of its slot.

**Cause.** [Z170's fix](Z170-an-old-payment-hides-a-missing-one.md) added up every suspect that validators could not place. But once one suspect may have covered a payment, every deposit to an older link is a suspect too, since it may be that payment. So each restart of validators added whole deposits, for a doubt of one unit.

**Fix.** The sum takes only what the opening balance itself may hold. That leaves out the treasury's own upkeep, and what names a link that is newer than the operator's last change of that balance. The proof that expires invoices is unchanged.

**Test.** `one_unit_that_validators_cannot_place_…`, in [`proofs.rs`](../../crates/merchant/tests/service/proofs.rs). It was not run without the fix, and no test shows the part about upkeep.
