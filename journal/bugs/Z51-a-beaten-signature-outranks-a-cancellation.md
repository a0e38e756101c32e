# Z51: After a restore, a signature that lost its slot outranks a cancellation

> 2027-01-02, `f5de1a1`. **Fixed.**

## How it showed
A payout was signed, lost its slot to a transfer made elsewhere, waited for funds, and was cancelled. After a restore with every send log whole, it was sent. It showed on SQLite and on PostgreSQL.

## The cause
Copying a log back kept whichever record had got further, and `signed` always counted as further than `cancelled`. The winner of the slot then freed the payout to be signed again.

## The fix
A cancellation notes the account's next slot, in `resolved_below`. It outranks any signature for an earlier slot, whether that comes from the backup, an entry or a log's last run. Of two signatures, the later slot wins.

## What it cost
A cancelled payout now shows `resolved_below`.

## Tests
In `crates/merchant/tests/service/two_logs.rs`: the two `a_cancellation_outranks…`, each with the logs in both orders. Both failed before the fix on SQLite, and the second on PostgreSQL too.

## The independent attack
Two routes were missed. One is [Z55](Z55-a-cancellation-after-receipts-out-of-order.md). In the other, a payout's slot went to a transfer that paid its key on other terms, so the service cancelled it, and noted no slot. A restore made it due again. It now notes one, and `a_payout_whose_key_was_paid_on_other_terms_stays_cancelled` failed before that, on SQLite.

The random stories in `crates/merchant/tests/service/stories.rs` found nothing more, in over a hundred runs on the two databases. Each has two instances, and backups, restores and beaten slots anywhere. With this fix taken out, 3 stories of 48 failed.

A second attack found that this note was too low if the payout lost its slot, and was displaced by a later one, in a single write. It now notes the slot after the one that it lost, or after the last that is confirmed. `a_payout_that_is_beaten_and_displaced_in_one_write_stays_cancelled` failed before that. The same attack found [Z57](Z57-paid-in-another-slot.md).
