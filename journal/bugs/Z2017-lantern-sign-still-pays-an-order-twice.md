# Z2017: `lantern sign` still pays an order twice, if the folder has receipts for 16 older unshown slots

> 2027-01-09, `8c27150a`. Rank 2. **Fixed.**

A model found it, while testing the fixes that followed `8c27150a`. This is its report, with that code's line numbers.

A folder pays 16 times online, and then signs offline. One draft is never sent, another copy pays a link of that amount in its slot, and 16 more follow.
With the indexer down, the folder signs that order with no question: the shop gets 50.00 for 25.00.

- **Promise:** wallets.md line 100, "It also asks if the slots that nobody showed could hide this payment".
- **Cause:** `history::alike` ends in `.take(SHORT)`, so it lists only the oldest 16 unshown slots, and `check` takes that for the whole list.
- **Before:** it has all of Z1658. **Control:** with 15 payments online it asks.

**Fix.** A draft lists all the unshown slots, as ranges.

**Cost.** A signer of an earlier build refuses a draft that has them.

**Test.** `an_offline_folder_notices_a_winner_behind_many_slots_that_nobody_shows`, in `crates/client/tests/sdk/once.rs`.
