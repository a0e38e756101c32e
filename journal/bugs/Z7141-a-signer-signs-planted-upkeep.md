# Z7141: An outside signer is asked for planted payments to itself

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the clients. It is the Rust twin of TypeScript's Z5216, and was only read.

**How it showed.** In the test, a blank row of 9.00 to the account itself was written to the outbox, and the signer was asked for it. Two such rows for one slot let a gateway split the votes.

**Cause.** Openings, refunds and call-offs had no seal, so any transfer to oneself was trusted.

**Fix.** They are sealed too, just before they are first sent, and only if the rules gave them in this process. One with no seal is forgotten, and the rules give it again if it is called for. To seal in the deciding transaction would have prompted the signer at every read.

**Cost.** A process that thaws or cancels asks its signer for one more signature, unless it has paid.

**Test.** `a_signer_is_not_asked_for_a_planted_payment_to_itself`, in `client/tests/sdk/signers.rs`.
