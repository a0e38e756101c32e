# Z1423: A restore credited a deposit that had been refunded

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** A deposit to a forgotten link was refunded, and a later restore credited it too. One that had been credited became unmatched again.

**Cause.** The log did not say whose a payment was, so a restore matched it anew.

**Fix.** An entry names the payments that matched nothing, and a link logs each that it claims later. Going by the times of the link and the payment was rejected, since two clocks may differ.

**Cost.** An id in the log for each such payment. Entries of earlier releases lack those, and are matched as before.

**Test.** `a_deposit_to_a_forgotten_link_is_refunded_or_credited_and_stays_so`, in [`replays.rs`](../../crates/merchant/tests/service/replays.rs).
