-- What it takes to notice that the books have gone back in time, and to bring them forward from the send logs.

ALTER TABLE totals ADD COLUMN writes BIGINT NOT NULL DEFAULT 0;
ALTER TABLE totals ADD COLUMN era BIGINT NOT NULL DEFAULT 0;
ALTER TABLE instances ADD COLUMN logged BIGINT NOT NULL DEFAULT 0;
ALTER TABLE payouts ADD COLUMN resolved_below BIGINT;

-- Books of an earlier version are not new, whether or not anything was written to them.
UPDATE totals SET writes = 1;

-- `pg_restore --clean` leaves these behind if its dump is from before this version.
DROP TABLE IF EXISTS last_entries;
DROP TABLE IF EXISTS birthmark;

-- Each instance's latest entry for its send log, in case it crashed between the commit and the log.
CREATE TABLE last_entries (
    id TEXT PRIMARY KEY,
    start BIGINT NOT NULL,
    line TEXT NOT NULL
);

-- Nothing changes this row, so PostgreSQL's note of the transaction that wrote it changes only in a restore.
CREATE TABLE birthmark (
    id BIGINT PRIMARY KEY
);
INSERT INTO birthmark VALUES (1);
