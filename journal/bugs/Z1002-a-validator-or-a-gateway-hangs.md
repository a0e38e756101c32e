# Z1002: A validator or a gateway hangs when its own logging blocks

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. Standard error was a pipe whose reader had stalled. The next line blocked the rules, and with one other validator down, payments stopped.

## The cause

Each line was written by the thread that logged it.

## The fix

All four servers [log through a thread of their own](../../crates/net/src/logging.rs). Beyond 1 MiB of backlog, lines are dropped, and a later line says how many. A process that ends waits up to 5 s for its last lines.
`tracing-appender` was not used, since it flushes only when its guard is dropped, and a validator halts from any thread.

## What it cost

A line waits up to 10 ms for that thread, unless there is a backlog. A kill loses the backlog.

## Tests

`a_log_that_nothing_reads_stops_nothing`.
