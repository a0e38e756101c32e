# Z7511: `lantern history` calls a shared row confirmed

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7140](Z7140-two-lists-meet-in-one-slot.md).

**How it showed.** `payout` doubted a row, but `history` gave it as `confirmed`, while another copy held the same receipt for another id. `finish` did not count it, and `cancel` said that it had moved no money.

**The cause.** The doubt is worked out when it is asked for, and `Wallet::sent` and `Wallet::unconfirmed` did not ask. `cancel` put one sentence before every `unsure`.

**The fix.** Both now ask, and `history` and `finish` name both reasons for which a row is only settled. `cancel` gives the doubt's own message. Beside a beaten row, `finish` still reports only that, and sends the user to `history`. Sums still count the row, since its money moved once.

**The cost** is a query of the index of beaten rows, which is mostly empty. It was not timed.

**The test** is `no_listing_calls_a_shared_row_confirmed`, in `client/tests/sdk/markers.rs`. The commands' wording was checked only with the tester's script.
