# Z7750: A link that expires in the queue is signed, and stops the wallet

> 2027-01-10, `8526e44a`. Rank 3. **Fixed.**

**Found by** a model, as tester, on real processes.

**How it showed.** 24 payments queued for the folder's turn, 300 ms from the gateway. An order's link had 4 s left. It was signed after it had expired, and later payments failed as `unasked`.

**Cause.** `5d50e3d7` moved every check of the network ahead of the queue. That of the link was repeated only after a marker, and an order has none.

**Fix.** It is made again once the turn is taken. If it fails, the call begins again, so that it does not report as unsigned what another call has signed meanwhile. TypeScript checks in its turn already.

**Cost.** One more question to the shop, with the turn held, if its last answer is over 2 s old.

**Test.** `a_link_that_expires_in_the_queue_is_not_signed`, in `crates/client/tests/sdk/markers.rs`.
