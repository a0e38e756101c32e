# Z7621: One lost receipt leaves a whole keyring unsure

> 2027-01-10, `7632d766`. Rank 2. **Fixed.**

**Found by** a model, as a tester.

**How it showed.** A keyring had no indexer, and was never restored. One payment's answer was lost, and validators pruned its receipt. The operator paid that account's next id with `not_paid_before()`, as the guide says. From the next restart on, every account was `Unsure`. It came with [KN3](KN3-an-id-is-paid-from-another-account.md)'s fix.

**Cause.** `catch_up` counted every slot from the first missing receipt on as unknown, but for the pending ones. So it counted a later slot whose receipt it held.

**The fix.** It counts the slots for which the outbox has no row. That costs one query for an account that has a hole.

**The test** is `one_lost_receipt_of_its_own_…`, in [`keyrings.rs`](../../crates/client/tests/sdk/keyrings.rs).
