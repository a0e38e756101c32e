# Z1693: A timed-out payment by hand stopped every payout, and nothing said why

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the merchant fixes that followed `d4ce3c25`.

**How it showed.** The owner's payment of a link timed out, and the link expired. The service rightly did not send it. Each withdrawal then stayed `unsigned` with no `problem`, and `/health` was well for a minute.

**Cause.** The fix of Z1561 gave the reason only in the log.

**Fix.** The leader notes it in the books. `/health` then fails at once, and it and the dashboard name `lantern cancel`.
A `problem` on each payout was tried first. But an unsigned payout with a problem is one that awaits vetting, and would never have been signed. So it is added as the payout is shown, and never stored. The treasury's `state` is `awaiting_owner`.

**Cost.** One more read before each run is signed.

**Test.** `a_payment_by_hand_that_is_being_cancelled_is_not_sent`, in [`guards.rs`](../../crates/merchant/tests/service/guards.rs).
