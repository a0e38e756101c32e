# C8: A settled payment is called pending, or failed

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
`lantern finish signed.json` exited with 75 for ever once validators had pruned the receipt. A repeat of a confirmed payment exited with 1 while the indexer was down.

## The cause
Validators say nothing of a slot that they settled long ago, and the client only sent the transfer again. `ReceiptExpired` had no exit code of its own.

## The fix
After a third of the timeout, both SDKs read the account. If the slot is settled they ask gateways and indexers for the receipt, and a silent gateway no longer keeps them from the indexers. With no receipt the answer is `receipt_expired`, and the command exits with 3. A wallet does the same for a run of pending transfers, and `finish` exits with 3 if it is left without their receipts.

## What it cost
One read for each transfer that waits that long.

## Tests
`what_validators_have_pruned_…` and `a_receipt_is_pruned_only_…`, in `cli/tests/restoring.rs`, `a_run_that_settled_long_ago_does_not_stay_pending`, and `repeats.test.ts`. Outside testing's two cases failed before the fix, and passed after it.

## The independent attack
With the read taken out of a run's wait, `a_run_that_settled_long_ago_does_not_stay_pending` failed. Nothing else was tried.
