# I2: Searches fill a SQLite indexer's disk

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

While searches overlapped, the write-ahead log grew without bound. Outside testing saw 1,178 MB beside a database of 81 MB, and a full disk that stayed full.

## The cause

SQLite's own checkpoints wait for no reader, so they never ended. They also follow only a commit that succeeds.

## The fix

Before any write, a log of over 128 MB is emptied, while new searches wait at a lock. It is also emptied after a write that found the disk full.

## What it cost

Once for each 128 MB, a commit and new searches wait for the searches under way: usually milliseconds, and 10 s at worst.

## Tests

`searches_that_always_overlap_do_not_keep_the_log_growing`, and `a_write_that_finds_the_disk_full_frees_the_log_and_works_once_there_is_room`, in which SQLite's limit on pages stands for the disk, and which fails if the log is not emptied then. With real validators at 3,000 transfers/s for 100 s, beside the searches that first showed it, the log was never seen above 131 MB.

## The independent attack

A real indexer filled a file system of 30 MB. It said that it was waiting, was `incomplete` 16 s later, and caught up by itself once the file system was enlarged. It did not free the disk by itself: the log held all 30 MB, and emptying it needs
room for the database to grow. So keep a few hundred megabytes free. This was run by hand.

A second attack held a read open from another program, and found that this fix then stalled the indexer: [Z63](Z63-a-backup-stalls-an-indexer.md).
