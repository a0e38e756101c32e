# Z5212: After going back to 0.2.0, a repeated payment is made twice

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** A plain payment timed out. The same command of 0.2.0, in that folder, paid it a second time.

**Cause.** The pending row has a nonce, so 0.2.0 does not know it for the same payment.

**Fix.** The outbox has a trigger, which holds whichever release writes. It refuses a row with zeros for its reference while its like is pending or held with a nonce. A higher version of the outbox would have locked 0.3.0 out too.

**Cost.** One comparison for each row. A folder that only 0.3.0 has opened lacks the trigger.

**Test.** `a_release_that_knows_no_nonce_cannot_repeat_a_pending_payment`, in `client/tests/sdk/old_folders.rs`.
