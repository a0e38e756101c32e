# Z1693: A timed-out payment by hand stopped every payout, and nothing said why

> 2027-01-09, `d4ce3c25`. Rank 3. **Partly fixed.**

**Found by** a model, as a tester of the merchant fixes that followed `d4ce3c25`.

**How it showed.** The owner's payment of a link timed out, and the link expired. The service rightly did not send it. Each withdrawal then stayed `unsigned` with no `problem`, and `/health` was well for a minute.

**Cause.** The fix of Z1561 gave the reason only in the log.

**Fix.** The leader notes it in the books. `/health` then fails at once, and it and the dashboard name `lantern cancel`.
A `problem` on each payout was tried first. But an unsigned payout with a problem is one that awaits vetting, and would never have been signed.

**Cost.** One more read before each run is signed.

**What is left.** The treasury's `state` is still `signing`, and the payouts have no `problem`. [`z1693_signing_treasury_signs_nothing.py`](../../check/open-bugs/services/z1693_signing_treasury_signs_nothing.py) shows that.

**Test.** `a_payment_by_hand_that_is_being_cancelled_is_not_sent`, in [`guards.rs`](../../crates/merchant/tests/service/guards.rs).
