# F28: An HSM signs a row that was changed in the outbox

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A pending row of 7.00 was changed to 900.00, with no PIN. The next payment had the HSM sign it. The guide admitted this (U29).

**Cause.** A row is stored before an outside signer is asked, and nothing showed who had stored it.

**Fix.** Each process has the signer appoint a key that lives in its memory, and seals each row with that. A row with no good seal is not signed. A secret from a signature would not serve signers whose signatures vary. Trusting only what the process remembers would stop `finish` after a restart.

**Cost.** Outbox 9. One more signature from the signer in each process, and nothing is stored if that fails. A blank row of an earlier release must be repeated by its id, or cancelled.

**Test.** `a_signer_is_not_asked_for_a_row_that_was_changed_in_the_outbox`, in `crates/client/tests/sdk/signers.rs`.

**In TypeScript.** That wallet stored no signatures, and signed whatever its store held: a claim, a transfer that the network had shown, or a call-off. It now signs only what a caller of this process has named, and payments to itself. Anything else goes with its stored signature.
We did not copy the seals, which cost one more prompt in each process. So a claim that was left with no signature, by a signer that failed or by 0.2.0, is `unasked` until it is repeated or cancelled. The tests are marked F28, in `sdk/typescript/test/signing.test.ts`.

**The limit.** In both SDKs a planted payment to oneself is still signed. That pays nobody, but can cost the reserve of a lane.
