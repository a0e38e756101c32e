# K6: After a restore it calls confirmed payouts unsigned, and paid invoices open

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
For up to 14 s after a restore, records had gone back to earlier statuses.

## The cause
The service answered from the books as it found them.

## The fix
It copies its log back before it serves ([M4](M4-restore-forgets-what-was-acknowledged.md)). A record that has not ended is given only while no instance is awaited, and a payout only once the books also agree with a quorum (`answers.rs`). Otherwise the answer is `catching_up`.

## What it cost
After a start, no payout is taken until a quorum has answered. While an instance is awaited, as when one is dead and PostgreSQL restarts, most requests are refused until it starts or is retired. On PostgreSQL that includes each earlier name of a container that does not set `instance`. A look-up takes a few more queries.

## Tests
In `crates/merchant/tests/service/restores.rs`: `all_that_was_acknowledged…` and `a_send_log_that_is_lost_is_waited_for`.
