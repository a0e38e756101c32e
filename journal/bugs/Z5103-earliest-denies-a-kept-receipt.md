# Z5103: `?earliest=true` says 410 once `f + 1` validators lack a receipt that others keep

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester.

**How it shows.** Two of four validators lose their disks in turn, and catch up by a checkpoint. The other two keep the receipt, and the plain lookup gives it. With `?earliest=true`, every lookup gets 410: "the validators that answered have pruned it". It showed in 3 of 3 runs. That route is the remedy for an invoice that is held for a late date.

**Cause, as read.** `answer_if_ready` in `crates/gateway-rules/src/quorum_calls/call.rs` says `ReceiptExpired` after `f + 1` denials, whatever receipts it holds. So one liar and one validator that has caught up are enough too.

**The fix.** Once over `f` lack the receipt, the gateway waits for the rest, or for its first retry, and gives the earliest that came. It says 410 only if none did.

**What it cost.** Such an answer may be later than a receipt that has been pruned. But no better one can ever come, and the shop never took a late date for a proof. The API's text now says so, and so does the changelog.

**The test** is the end of `the_earliest_receipt_is_that_of_a_quorum_…`, in [`lookups.rs`](../../crates/gateway-rules/tests/gateway/lookups.rs).
