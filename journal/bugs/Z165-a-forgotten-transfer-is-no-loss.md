# Z165: The service halts for a transfer that no log remembers, and still denies what it forgot

> 2027-01-02, `f38c1b5`. **Fixed.**

## How it showed
A service ran on another machine, where it made an invoice, cancelled a payout and paid another. Back on the first machine, with its old data, it learned of that transfer and halted. But the invoice got 404, and the cancelled payout was shown as pending.

## The cause
That halt noted no [loss](Z103-denying-what-may-be-forgotten.md), although it says that the books and the log may both have been restored.

## The fix
It notes a possible loss, which ends when the operator resumes, and the log keeps that (`books/standing.rs`).
An unknown id gets `catching_up` while the books are known to lack a transfer, and during a halt until the first quorum read (`answers.rs`). A start that nothing has halted does not wait for that read, so until then it is as in [Z118](Z118-a-log-that-was-used-elsewhere.md).

## What it cost
Whoever sends a transfer with a reference from the hot key, by hand, now also has older payouts get `catching_up` until the resumption. A mistyped id gets 503 while the treasury is learning.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_transfer_that_no_log_remembers_puts_the_rest_in_doubt` failed before the fix, on both databases. Real processes showed the bug on `bbf38ff`, and not with the fix.

## The independent attack
An independent model found that writing such a transfer off noted no loss ([Z171](Z171-a-write-off-is-no-loss.md)).
With real processes on both databases, a transfer with a reference was sent by hand. The doubt outlasted a kill, ended with the resumption, and did not come back when the database was restored to before that transfer.
A service that `8fbde3f` had halted for this reason stays halted when it is upgraded, but notes no loss for that old halt.
