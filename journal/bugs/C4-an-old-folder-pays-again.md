# C4: An old folder pays an id twice

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A wallet signed a transfer and died. A restored copy paid the rent in that slot. The old folder then paid the rent again, with a healthy indexer. And once a row was beaten, every later id was refused.

## The cause
A row says what this folder signed for a slot, and was taken for what the slot holds. The transfer that beat a row was never looked at.

## The fix
Before it signs for a new key, a Rust wallet finishes the rows that are pending in settled slots, or that were pending when it was opened. A slot that settled with no receipt counts as unknown. A row's winner can take a key of its own. In TypeScript only receipts count, and never claims.

There was a twin: a payment that was beaten here, and paid by the other copy in another slot, was reported as not paid, with the advice to pay it again. Both SDKs now look for it first.

## What it cost
The outbox's format is 4. A new named payment waits for an older pending one, and fails unsigned if that does. A slot that settled with no receipt needs an indexer, or the user's word, even if only one folder ever existed.

## Tests
In `cli/tests/restoring.rs`: `an_old_folders_pending_rows_…`, `a_row_that_was_beaten_here_…` and `what_validators_have_pruned_…`. `a_slot_that_settled_with_no_receipt_may_hold_any_payment`, in `client/tests/sdk/wallet.rs`. `repeats.test.ts`. Outside testing's five cases failed before the fix, and passed after it.

## The independent attack
With the Rust fix taken out, the three tests of the command and the SDK's test failed. Two more routes paid twice: [Z40](Z40-a-paused-payout-pays-again.md) and [Z42](Z42-a-pending-row-pays-again.md).

A third route paid twice too. A process was paused between its review and its signature, another copy paid that id, and a third process in the first folder caught up meanwhile.
Now the transaction that signs checks that every slot since the review holds a transfer of this folder's own. If not, it signs nothing and says `unsure`, and the next call reviews them.
`wherever_a_payment_is_paused_it_does_not_repeat_what_another_copy_pays_meanwhile`, in `client/tests/sdk/wallet.rs`, pauses a payment at each of its waits. It failed before that fix.

TypeScript paid once when it was paused in the same way, at each of 13 uses of its store. Buying depth did not, in either SDK: see [Z45](Z45-depth-is-bought-twice.md).
