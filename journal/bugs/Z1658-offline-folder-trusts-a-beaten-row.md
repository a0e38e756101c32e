# Z1658: `lantern sign` paid an order again after its folder had lost a slot

> 2027-01-09, `1471fa41`. Rank 2. **Partly fixed.**

**Found by** a model, as a tester of `1471fa41`.

**How it showed.** An offline folder signed a draft that was never sent. Another copy paid a link in that slot, and the folder then signed the same order.

**Cause.** A pending row counted as knowledge of its slot, and all the rows of an offline folder stay pending.

**Fix.** The rows must add up to what the draft proves was debited. A winner of the same amount passes that, so a draft with a reference also lists the slots that pay the same: among the last 16, and in an indexer. Each must be a row of the folder. Counting no pending row would be whole, but every reference from a cold key would then need the user's word.

**Cost.** Such a draft takes up to 17 more requests, side by side. An earlier release refuses a draft that has the list, which only a repeat does.

**Test.** `an_offline_folder_signs_no_reference_once_another_copy_has_taken_its_slot`, in `crates/client/tests/sdk/once.rs`.

**What is left.** A winner of the same amount passes if no gateway or indexer shows it. `an_offline_folder_notices_a_winner_of_the_same_amount_that_nobody_shows` is expected to fail.
