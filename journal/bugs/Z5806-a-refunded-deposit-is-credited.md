# Z5806: After a loss, a refunded deposit is credited too

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester.

**How it showed.** Two held deposits were refunded, and the books and the send log were lost. `release` credited one, and the screen's yes the other.

**The cause.** Crediting looked at the payment's own sums, which leave out refunds that are known only from the ledger.

**The fix.** A yes or a release waits until the books hold every transfer that a quorum shows, and counts those refunds. Such a deposit becomes `refunded`.
The settings may be lost too. So books that have had a screen make deposits wait after a loss, even with none.

**What it cost.** After a start or a restore, screened deposits wait for one quorum read, and for any receipts that the books lack.

**Its test** is `a_deposit_that_went_back_before_a_loss_is_never_credited`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
