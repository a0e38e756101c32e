# Z106: A repeated request shows a cancelled payout as pending

> 2027-01-02, `51f564e`. **Fixed.**

## How it showed
After an old disk, a payout whose cancellation was lost got `catching_up` when it was asked for by id. Its request, sent again with the same key, got `unsigned`.

## The cause
Only the look by id allowed for the loss.

## The fix
A repeated withdrawal, sweep or refund gets `catching_up` too (`books/payouts.rs`). The checkout page of an unknown invoice, which had become raw JSON, again tells the payer not to pay twice.

## What it cost
One more query for a repeated request.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_repeated_request_does_not_revive_a_cancelled_payout` failed before the fix. It repeats a withdrawal, and no refund.

## The independent attack
None yet. It was found by the attack on [Z103](Z103-denying-what-may-be-forgotten.md).
