# Z1561: The treasury sent a payment that its wallet had cancelled

> 2027-01-09, `d4ce3c25`. Rank 1. **Fixed.**

**Found by** a model that read `d4ce3c25`. Another found it as a tester, and called it Z1433.

**How it showed.** A payment was made by hand from the service's wallet, and cancelled with no network. The service then sent it.

**Cause.** The treasury took over every pending transfer in the wallet's outbox, with no regard to its terms.

**Fix.** It takes none that is cancelled or is for a shop's link. It signs no rival either: it waits for that slot, and logs why.

**Cost.** Payouts wait until the owner finishes or cancels that payment. `/health` fails after a minute of that.

**Test.** `a_payment_by_hand_that_is_being_cancelled_is_not_sent`, in [`guards.rs`](../../crates/merchant/tests/service/guards.rs).
