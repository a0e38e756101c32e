# Z7442: A restored keyring pays an id again if its reference has changed

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7088](Z7088-own-lookalikes-hide-a-paid-id.md).

**How it showed.** An id was paid with a reference. A restored keyring was asked for it with another reference, or none, and paid again. So it did for another amount, and so did a restored wallet.

**The cause.** Such a payment has no stamp. Its marker names the id, but was looked for only before a transfer with the asked terms.

**The fix.** Both signers look the id's marker up, whatever is asked. If another folder paid it, and the next transfer has other terms, the answer is `unsure`. It is not `key_reused`, since a marker may be abandoned, and its slot taken by any payment.
From another account, the same payee and amount are `key_reused`, with a reference or without.

**The cost.** One lookup in an index for each payment with an id. A wallet makes it only if it has transfers from elsewhere, and only for the first new row of a list.

**It cannot see** a list's later rows, or 0.3.0's payments, which have no marker of their own. A keyring does not know a wallet's marker for a run. And a folder that paid the marker itself is not unsure of what follows it, or any copy that won that slot would stop it.

**The test** is `no_restored_signer_pays_an_id_again_with_other_terms`, in `client/tests/sdk/keyrings.rs`.
