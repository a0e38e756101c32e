# Z109: What only a deleted file of the send log held is denied

> 2027-01-02, `dc35bdc`. **Fixed.**

## How it showed
Old files of the log had been deleted, as the guide allows, and then an older backup was restored. The treasury halted, but the invoices in those files got 404.

## The cause
That halt noted no [loss](Z103-denying-what-may-be-forgotten.md).

## The fix
Books that need entries which the log lacks note a certain loss (`books/recall.rs`).

## What it cost
After such a restore, an unknown id gets `may_be_forgotten` for good.

## Tests
In `crates/merchant/tests/service/machines.rs`, `what_only_a_deleted_file_of_the_log_held_is_not_denied` failed before the fix.

## The independent attack
It was attacked only by reading, which found nothing. A further restore meets the same gap, with or without the tail. It was found by the attack on [Z105](Z105-another-halt-hides-a-loss.md).
