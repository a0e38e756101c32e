# Z162: Damage to an archive's list ends its search

> 2027-01-02, `f595b9b`. **Open.**

## How it showed

An independent reviewer attacked [Z160's fix](Z160-an-archive-stops-looking.md) with four real validators. An archive lacked 16,257 receipts, and their holder was down. One byte of its list of them was changed, in a segment of the log that had been closed by hand.
The archive started, logged "a record cannot be served; check the disk", and voted. When the holder was back, it fetched none of them. If no indexer gets them either, they are lost once the holder prunes.

Nothing gave a wrong answer. A new indexer that reached only the archive said that it lacked 16,257 transfers. One that reached the holder became complete.

## The cause

Later checkpoints only point to one copy of the list, and [a start](../../crates/core/src/validator/restore.rs) passes over a copy that it cannot read.

## The fix

There is none in the code. Two things were tried.

**Falling back to an earlier copy** was built, in about ten lines of `restore.rs`. If any part of the copy cannot be read, the start reads its log backwards until it finds the copy before, and adds what that lists. There should always be one, since an install logs a copy and the first checkpoint after it logs another. It was run only in the simulator:

| What was damaged | Receipts that the archive had, without it | With it |
|---|---|---|
| The latest copy, as in the test below | 46 of 159 | All |
| The same, in a list of 1,000 senders | 44 of the 141 that were counted | All |
| A copy logged after 10 more checkpoints and a restart | 263 of 376 | All |
| The same, after 40 | 744 of 857 | All |
| Both copies | 46 of 159 | 46 of 159 |

The other tests in `installing.rs` passed. It was left out because nothing bounds that reading. The copy before may be as old as the previous start: it was 485 records back after 10 checkpoints, and 1,572 after 40. A real archive could read days of log, one record at a time, and would not vote meanwhile.
There was no time to measure that on a real store, or to have it attacked. A pointer that named both copies would need no search, but changes the store's format, and was not built.

**Giving up the store.** The reviewer tried what it would mean to take this for damage to the whole store, by changing that byte in the log's open segment, where it is so taken. The archive gave up its log and began to recover. With the holder down, it was still not ready after a minute, so only two of four could vote. That is worse.

So this is open, and not impossible.

## What it cost

Nothing.

## Tests

Expected to fail: `an_archive_gets_each_receipt_though_its_list_is_damaged`, in `sim/tests/installing.rs`.

## The independent attack

There is no fix to attack.
