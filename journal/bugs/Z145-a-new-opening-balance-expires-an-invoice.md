# Z145: Changing the opening balance expires an invoice that was paid in time

> 2027-01-02, `65a2811`. **Fixed.**

## How it showed
The feed had shown a shop's old payments. Its operator gave up a search as the guide says, by adding to `opening_balance` and restarting. An invoice had been paid in time, and its receipt had yet to come. It expired.

## The cause
A change of that setting forgot how much was counted twice. That sum then passed for the unseen payment, and the first read proved the books whole.

## The fix
What was counted twice is kept, less whatever the setting was lowered by (`books/reconciling.rs`). An operator who raises it by more than is missing still hides that much.

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/missing.rs`, `a_new_opening_balance_does_not_expire_an_invoice_that_was_paid` failed before the fix.

## The independent attack
Raising the setting by too much and lowering it again left the balance right, on both databases. A restore forgot the same sum, which is [Z168](Z168-a-restore-forgets-what-was-counted-twice.md). It was found while mending [Z117](Z117-an-opening-balance-counted-twice.md).
