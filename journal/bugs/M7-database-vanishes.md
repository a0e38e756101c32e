# M7: If PostgreSQL's machine dies in a write, the service never writes again

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
The machine lost power, and closed no socket. The service waited on it for ever, holding its one writer.

## The cause
No statement had a time limit, and the pool waits for ever on a dead connection that is handed back.

## The fix
Each statement fails after 30 s. A pool that gives no connection in 15 s is replaced, which also looks the server's name up again (`books/pool.rs`).

## What it cost
It takes about 45 s to recover. A search that needs over 30 s fails.

## Tests
In `crates/merchant/tests/service/database.rs`, on PostgreSQL.

## The independent attack
The power was cut just after a `COMMIT` had reached the server, so that the write happened and its answer was lost. The service recovered, the repeated request made no second invoice, and the invoice came back after a restore.
