# Z5103: `?earliest=true` says 410 once `f + 1` validators lack a receipt that others keep

> 2027-01-10, `6b8a55a2`. Rank 3. **Open.**

**Found by** a model, as a tester.

**How it shows.** Two of four validators lose their disks in turn, and catch up by a checkpoint. The other two keep the receipt, and the plain lookup gives it. With `?earliest=true`, every lookup gets 410: "the validators that answered have pruned it". It showed in 3 of 3 runs. That route is the remedy for an invoice that is held for a late date.

**Cause, as read.** `answer_if_ready` in `crates/gateway-rules/src/quorum_calls/call.rs` says `ReceiptExpired` after `f + 1` denials, whatever receipts it holds. So one liar and one validator that has caught up are enough too.

**What might mend it.** Count a denial towards the quorum, and give the earliest of the receipts that came.

No fix has been tried. **The test** is [its script](../../check/open-bugs/nodes/z5103_earliest_denies_a_kept_receipt.py), which is expected to show it.
