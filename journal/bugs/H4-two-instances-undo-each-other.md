# H4: Two instances undo each other's writes for ever

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

A model found it, as a tester of `619b9194`. With 3,000 refunds in one run and the database 1 ms away, no refund was ever confirmed, and no later payout was signed.

## The cause

Confirming took three round trips for each refund. A writer counted as stalled once its transaction was 3 s old, however busy it was.

## The fix

A writer is stalled only if it has begun or ended no statement for 3 s. Refunds' sums take three statements for the whole run, which has at most 4,096 payouts.

## What it cost

An instance that is paused late in a long write holds the other up for one more wait of 3 s.

## Test

`a_busy_writer_is_left_alone_and_a_stalled_one_is_undone`, in [`database.rs`](../../crates/merchant/tests/service/database.rs).

## 30,000 refunds

A model ran real processes: two instances, their books in PostgreSQL behind a relay that adds 0.5 ms each way, and the send log in a table. It queued 30,000 refunds during a halt, resumed, and asked for one withdrawal. The four cores were shared with builds and tests.

| Build | Queueing | From resuming until all were confirmed | Writes undone | Each paid once |
|---|---|---|---|---|
| `aade21d3` | 1,446 s | 25 s | 0 | Yes |
| A debug build with the fix of Z2142, queued through a relay with no delay | 665 s | 23 s | 0 | Yes |
| `f9e4f9f2`, on a tmpfs, queued with no relay and then restarted | 363 s | 28 s | 0 | Yes |

The last column compares both accounts' balances by quorum reads, and counts the slots, refunded invoices and events.

An earlier run was ended before it had a result. Nearly all of the time goes on queueing: each request is a write of its own, so at that distance the service takes a steady 20 a second.
