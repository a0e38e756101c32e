# Z162: Damage to an archive's list ends its search

> 2027-01-02, `f595b9b`. **Open.**

## How it showed

An independent reviewer attacked [Z160's fix](Z160-an-archive-stops-looking.md) with four real validators. An archive lacked 16,257 receipts, and their holder was down. One byte of its list of them was changed, in a segment of the log that had been closed by hand.
The archive started, logged "a record cannot be served; check the disk", and voted. When the holder was back, it fetched none of them. If no indexer gets them either, they are lost once the holder prunes.

Nothing gave a wrong answer. A new indexer that reached only the archive said that it lacked 16,257 transfers. One that reached the holder became complete.

## The cause

Later checkpoints only point to one copy of the list, and [a start](../../crates/core/src/validator/restore.rs) passes over a copy that it cannot read.

## The fix

There is none. It was found too late for a change to how a validator starts, and none was built.

The reviewer tried what it would mean to take this for damage to the whole store, by changing that byte in the log's open segment, where it is so taken. The archive gave up its log and began to recover. With the holder down, it was still not ready after a minute, so only two of four could vote. That is worse.
The list could be worked out again from the archive's whole log, or be logged twice. So this is open, and not impossible.

## What it cost

Nothing.

## Tests

Expected to fail: `an_archive_gets_each_receipt_though_its_list_is_damaged`, in `sim/tests/installing.rs`.

## The independent attack

There is no fix to attack.
