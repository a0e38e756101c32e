# M10: A receipt that validators lack is never delivered, and falsifies the books

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
An equivocating payer showed its certificate only to the shop. The surplus was taken off the opening balance, and was `missing` for ever once the receipt was delivered.

## The cause
Reconciling ignored the read's `undecided` flag, and took any surplus for overlap.

## The fix
When the flag is set, the service lists the undecided transfers, delivers the receipts of those that it has recorded, and leaves their sum out of the surplus (`undecided.rs`). Dust keeps no receipt, so it is not delivered. Books that were already falsified are measured again when `opening_balance` changes.

## What it cost
A list every five seconds while any witness sets the flag.

## Tests
In `crates/merchant/tests/service/missing.rs`: `a_receipt_that_no_validator_has…`.
