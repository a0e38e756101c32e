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
