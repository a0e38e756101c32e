# Z116: An automatic sweep that was cancelled is sent after a restore

> 2027-01-02, `e8c6eb9`. **Fixed.**

## How it showed
On PostgreSQL, signing was halted between a sweep's plan and its signature, and the sweep was cancelled. The database was restored to before the cancellation. The sweep was sent, to the cold account, though every send log was whole.

## The cause
Copying a log back passed over any payout that nobody had asked for, unless it held a slot. An automatic sweep used to be signed in the write that made it. [A plan](Z101-a-pause-inside-a-write.md) stores it unsigned.

## The fix
A cancellation is always copied back (`books/restoring_payouts.rs`).

## What it cost
Nothing.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_planned_sweep_is_sent_once_or_stays_cancelled` sent the sweep before the fix.

## The independent attack
It was attacked only by reading, which found nothing: a cancellation ranks above an unsigned sweep in either order of the logs. It was found by the attack on [Z101](Z101-a-pause-inside-a-write.md).
