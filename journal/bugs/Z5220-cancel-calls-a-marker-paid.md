# Z5220: `cancel` calls a deposit paid that was never signed

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** The link broke just after a marker left. `lantern cancel` said "the payment is PAID".

**Cause.** It took the only pending row for the payment.

**Fix.** It passes over markers. Given the sequence of one that has settled, it says what that was.

**Cost.** None.

**Test.** `cancel_takes_no_marker_for_a_payment`, in `cli/tests/wallet.rs`.
