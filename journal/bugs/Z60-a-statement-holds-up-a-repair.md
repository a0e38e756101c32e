# Z60: A statement that nobody reads holds up a repair

> 2027-01-02, `61e92ba`. **Fixed.**

## How it showed

A client asked for a long statement and stopped reading. Damage was then found, and the SQLite indexer waited with "another indexer is using" its own folder. Meanwhile it stores nothing and answers no search.

## The cause

A repair ([I4](I4-lost-receipts-called-complete.md)) opens the database afresh, and the statement kept the old one open, with its lock.

## The fix

A statement holds the database only while it reads a page. It breaks off if the database has been opened again since it began, as a repair may have moved rows beyond its end.

## What it cost

Nothing.

## Tests

`a_statement_that_is_not_read_holds_up_no_repair_and_then_breaks_off`. It failed on SQLite before the fix. On ClickHouse, which has no such lock, it passed before too.
