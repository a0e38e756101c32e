# Z1928: `?wait=` on an invoice missed what the other instance did

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`, by reading. The test below confirmed it.

**How it showed.** An invoice was cancelled at one instance, and a till that waited at the other heard of it a minute later.

**Cause.** Only an instance's own writes and feeds woke its waiters.

**Fix.** A waiter also looks once a second. A checkout page still looks every 15 s.

**Cost.** A read a second for each waiter.

**Test.** `a_wait_ends_when_another_instance_cancels_the_invoice`, in [`loose_ends.rs`](../../crates/merchant/tests/service/loose_ends.rs).
