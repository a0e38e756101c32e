# Z1933: Dust that the ledger has lost fails `/health` for good

> 2027-01-09, `8c27150a`. Rank 3. **Closed,** since [no loss is accepted now](../decisions/founding-again.md). What this page leaves open remains only where an earlier release accepted one.

**Found by** a model, as a tester of `d4ce3c25`, by reading. The test below confirmed it.

**How it shows.** Validators accept a loss that takes a dust payment with it. The books then exceed the ledger, `/health` fails, and the service delivers every receipt again each 10 s.

**Cause.** The service kept no receipt for dust, so that strangers could not fill its disk. So it could not deliver one.

**Fix.** A loss takes the latest transfers. So the database keeps dust's receipts in 1,024 rows that are used in turn, and those are delivered with the rest. Each lasts for at least that many payments.
To pass over a small surplus was rejected, since that could hide a missing payment.

**Cost.** Recording dust writes its receipt, and the database holds up to 1,024 of those.

**What is left.** Older dust, and dust that a restore brought back, has no receipt. Keeping all of them, or putting them in the send log, which only grows, would let strangers fill the disk. It then ends only if the payer delivers the receipt.

**Test.** `it_delivers_dust_that_the_ledger_has_lost`, in [`monitors.rs`](../../crates/merchant/tests/service/monitors.rs). Beside it, `it_delivers_dust_that_the_ledger_and_the_database_have_both_lost` is expected to fail.
