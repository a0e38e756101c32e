# Z1426: Wallets refused every deposit link after a lost machine

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** After an exchange had lost a machine, wallets refused all of its deposit links.

**Cause.** A wallet asks the shop about each reference. That was looked up only among invoices, so it got `may_be_forgotten`.

**Fix.** The reference of a deposit link that the books have is answered as no invoice.

**Cost.** One query in that case.

**Test.** `wallets_are_told_of_a_deposit_link_after_a_loss`, in [`replays.rs`](../../crates/merchant/tests/service/replays.rs).
