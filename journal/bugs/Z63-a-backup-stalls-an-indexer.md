# Z63: A backup stalls a SQLite indexer

> 2027-01-02, `41ee03e`. **Fixed.**

## How it showed

Another program held a read of the file open, as a backup does, and the write-ahead log passed 128 MB. Six payments, one after another, then took 61 s to be listed. The fix of [I2](I2-searches-fill-the-disk.md) brought this, so no release has it.

## The cause

Before each write the indexer tried to empty the log. It waited 5 s for that reader, and meanwhile held the lock that keeps searches out.

## The fix

It waits only for its own searches. If another program is reading, the log is left for a later write.

## What it cost

Nothing new. The log grows for as long as that program reads.

## Tests

`another_program_that_reads_the_sqlite_file_holds_up_nothing`, which failed before.

## The independent attack

A real indexer ran beside a program that held a read open, with 141 MB of log. Each payment was listed within 0.2 s, also after the indexer was killed, and after it was stopped. The log was emptied once the reader had gone.
A program that takes the write lock, or forces a checkpoint, holds new payments up for as long as it does so: 8 s here, and once 5 s more. None was lost. Slow searches beside such a reader were not tried.
