# Z1933: Dust that the ledger has lost fails `/health` for good

> 2027-01-09, `8c27150a`. Rank 3. **Open.**

**Found by** a model, as a tester of `d4ce3c25`, by reading. The test below confirmed it.

**How it shows.** Validators accept a loss that takes a dust payment with it. The books then exceed the ledger, `/health` fails, and the service delivers every receipt again each 10 s.

**Cause.** The service keeps no receipt for dust, so that strangers cannot fill its disk. So it cannot deliver one.

**Fix.** None was tried. It ends if the payer delivers the receipt. Otherwise the books would have to write off a payment, which they cannot. To pass over a small surplus would let that hide a missing payment.

**Test.** `it_delivers_dust_that_the_ledger_has_lost`, in [`monitors.rs`](../../crates/merchant/tests/service/monitors.rs), is expected to fail.
