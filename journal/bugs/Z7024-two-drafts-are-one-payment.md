# Z7024: Two drafts are called paid for one transfer

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** Two refills of 100.00 were drafted, and then each was signed and finished with no error. The payee got one.

**Cause.** A draft with no reference got no nonce, so both had the same bytes.

**Fix.** It gets a nonce, so the second is refused as another transfer for a taken slot. Two drafts with one reference and amount are still one payment, since a reference names an order.

**Cost.** To resume, use the same draft, or give its nonce as `--reference`. A signer of 0.3.0 takes the nonce for an order, and may ask for `--not-paid-before`.

**Test.** `two_drafts_of_like_payments_are_not_one_transfer`, in `client/tests/sdk/once.rs`.
