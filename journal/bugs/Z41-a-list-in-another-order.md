# Z41: The Rust SDK pays an id twice if a list has another order

> 2027-01-02, `f5de1a1`. **Fixed.**

## How it showed
A wallet paid `rent`, and was lost. The restored one paid `tea`, and was then given the list `tea`, `rent`. It paid the rent again, with a healthy indexer.

## The cause
A review looked only at the slots after a list's confirmed beginning. That is right for a payout, whose keys are row numbers, but not for keys of the caller's own.

## The fix
A review looks at every slot, unless the caller says `Wallet::in_order`. Only `lantern payout` does.

## What it cost
A Rust caller who began a list with `not_paid_before` must give that word again to resume it, or use `in_order`.

## Tests
`a_list_in_another_order_pays_nobody_twice`, in `cli/tests/restoring.rs`, which failed before the fix.

## The independent attack
A payout's rows are not always paid in order: one that was beaten may be paid later, by another copy. A wallet that took such a row for the payout's beginning overlooked the rows before it, and paid one twice.
Now only rows that this folder signed narrow the review, and a stamp counts in any slot. `a_row_that_was_paid_late_hides_none_that_was_paid_before_it`, in `client/tests/sdk/copies.rs`, failed before that.
