# Z110: A restore with two instances takes a deposit link's metadata back

> 2027-01-02, `dc35bdc`. **Fixed.**

## How it showed
One instance made a link, and the other replaced its metadata. After a restore, with both logs whole, it had the old metadata again.

## The cause
Each log has the link as its instance last saw it, and the log that was copied back last won.

## The fix
Replacing the metadata raises the link's revision, which is in the books and in the log. No lower revision is copied over a higher one (`books/deposits.rs`, `books/recall.rs`).
A revision is at least the time, which decides only if the metadata is replaced while the other log is still awaited.

## What it cost
One more query when a known link is asked for, and one row for each link whose metadata was replaced.

## Tests
In `crates/merchant/tests/service/two_logs.rs`, `a_links_latest_metadata_comes_back_in_either_order` failed before the fix.

## The independent attack
It was attacked only by reading, which found nothing. A request without metadata logs the revision that it saw, and so takes nothing back. It was found by reading how each kind of record is copied back.
