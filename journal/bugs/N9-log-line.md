# N9: A log line that cannot be written aborts the process

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

In outside testing, `lantern validator 2>/dev/full` ended with SIGABRT.

## The cause

The logger reported its failed write with `eprintln!`, which panics when that fails too.

## The fix

It no longer reports its own errors. Every `lantern` command shares that logger.

## What it cost

Such a line is lost in silence.

## Tests

`a_log_line_that_cannot_be_written_stops_nothing`.

## The independent attack

With the logger's own errors reported again, the test fails.
