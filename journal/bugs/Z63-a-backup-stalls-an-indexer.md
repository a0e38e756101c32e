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
