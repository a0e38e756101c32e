# Z1658: `lantern sign` paid an order again after its folder had lost a slot

> 2027-01-09, `1471fa41`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `1471fa41`.

**How it showed.** An offline folder signed a draft that was never sent. Another copy paid a link in that slot, and the folder then signed the same order.

**Cause.** A pending row counted as knowledge of its slot, and all the rows of an offline folder stay pending.

**Fix.** The rows must add up to what the draft proves was debited. A winner of the same amount passes that, so a draft with a reference also lists the slots that pay the same: among the last 16, and in an indexer. Each must be a row of the folder. Counting no pending row would be whole, but every reference from a cold key would then need the user's word.

**Cost.** Such a draft takes up to 17 more requests, side by side. An earlier release refuses a draft that has the list, which only a repeat does.

**Test.** `an_offline_folder_signs_no_reference_once_another_copy_has_taken_its_slot`, in `crates/client/tests/sdk/once.rs`.

**The second fix.** A winner that nobody showed still passed, and so did several with the same sum. A draft now works out what the unshown slots paid. If the order fits in that, it lists them too, and a folder that has no receipts for them asks. Such a draft reads the account's whole history from an indexer. With none, a cold key with a long or pruned history needs `--not-paid-before` for a reference. The tests are the two that end in `that_nobody_shows`.

Its tester then found [Z2017](Z2017-lantern-sign-still-pays-an-order-twice.md).
