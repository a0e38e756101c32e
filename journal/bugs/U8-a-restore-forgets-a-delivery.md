# U8: A restore forgets a receipt that awaits delivery

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

A model that tested `619b9194` listed it, from the limits that the documents admitted. A till with no connection took a receipt, and the database was restored. The payment came back, but the duty to deliver it did not.

## The cause

That duty was only in the books. Also, a row that could not be decoded passed for the end of the list, and silently held up all after it.

## The fix

The receipt goes in the send log. A bad row is reported, and passed. It costs a second copy of such a receipt in the log, and a restore may deliver one again, which does no harm.

## Test

`a_receipt_is_delivered_after_a_restore_and_behind_a_damaged_row`, in [`answers.rs`](../../crates/merchant/tests/service/answers.rs).
