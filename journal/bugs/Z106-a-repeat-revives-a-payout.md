# Z106: A repeated request shows a cancelled payout as pending

> 2027-01-02, `dc35bdc`. **Fixed.**

## How it showed
After an old disk, a payout whose cancellation was lost got `catching_up` when it was asked for by id. Its request, sent again with the same key, got `unsigned`.

## The cause
Only the look by id allowed for the loss.

## The fix
A repeated withdrawal, sweep or refund gets `catching_up` too, and so does an approval (`books/payouts.rs`). Resolving one that may have been paid is still allowed, since such a payout cannot be cancelled before that. The checkout page of an unknown invoice, which had become raw JSON, again tells the payer not to pay twice.

## What it cost
One more query for a repeated request or an approval. After a reboot, an older payout can be approved only once the operator has resumed.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_repeated_request_does_not_revive_a_cancelled_payout` failed before the fix. `a_cancelled_refund_is_not_revived_by_a_repeat_or_an_approval` failed on the approval.

## The independent attack
On SQLite and on PostgreSQL, a repeated refund held. But an approval of the cancelled refund was taken, and answered `unsigned`. That was mended. A second attack found two more routes, which are [Z167](Z167-two-more-ways-to-revive-a-payout.md). The bug was found by the attack on [Z103](Z103-denying-what-may-be-forgotten.md).
