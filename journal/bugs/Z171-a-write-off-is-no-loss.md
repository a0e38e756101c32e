# Z171: After writing off a transfer that no log remembers, the service denies what it forgot

> 2027-01-02, `d85ef45`. **Fixed.**

## How it showed
A service ran on another machine, where it made an invoice, cancelled a payout and paid another. It came back to the first machine, with its old data, after that transfer's receipt had been pruned.
The operator wrote the transfer off, and the treasury halted. But the invoice got 404.

## The cause
[Z165](Z165-a-forgotten-transfer-is-no-loss.md) notes a loss when it reads such a transfer's receipt. A write-off reads none.

## The fix
A write-off notes a possible loss if the account has sent more than any log remembers, and an instance holds the key (`books/standing.rs`). Resuming ends it.

## What it cost
From such a write-off until the resumption, unknown ids get `may_be_forgotten`, and older payouts `catching_up`, even if the transfers were made by hand. So do open invoices, until the books are proved to hold every payment. The list of pending payouts still works, and so does cancelling.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_written_off_transfer_that_no_log_remembers_puts_the_rest_in_doubt` failed before the fix, on SQLite. It passes on both databases.

## The independent attack
It was found by the attack on Z165. An independent model then ran these in the tests' harness, on both databases, and got no wrong answer. They are not in CI.

| What was done | What happened |
|---|---|
| The invoice and the payout were asked for before the write-off | Neither was denied or shown as pending. |
| The database was restored after the write-off | The halt came back, and the invoice was not denied. |
| It was restored after the resumption too | The payout stayed cancelled. |
| On PostgreSQL, a second instance took the write-off and stopped, with and without a restore | The first doubted both records until it was resumed. |

A restore does not bring the write-off itself back. The treasury is `learning` again until the operator repeats it, and the statement then counts the sum once.
