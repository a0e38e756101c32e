# Z1926: After a lost machine, a withdrawal that came back was never its customer's

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`, by reading. The test below confirmed it.

**How it showed.** A shop refunded a withdrawal that the books knew only as `discovered`. It stayed unmatched, even once the request was repeated.

**Cause.** A payment's customer was looked for only when it was recorded.

**Fix.** The write that learns whose a confirmed transfer was also credits what has come back of it, unless that has been refunded. A mark in the log makes a restore decide alike.

**Cost.** One more query in such a write, and none in an ordinary confirmation.

**Test.** `a_withdrawal_that_came_back_before_its_request_was_repeated_is_its_customers`, in [`loose_ends.rs`](../../crates/merchant/tests/service/loose_ends.rs).
