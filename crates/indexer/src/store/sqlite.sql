-- store.rs says what each table is for. A number of 64 bits is stored as the signed number with the same bits.

CREATE TABLE IF NOT EXISTS transfers (
    position  INTEGER PRIMARY KEY,
    issued    INTEGER NOT NULL,
    sender    BLOB NOT NULL,
    sequence  INTEGER NOT NULL,
    recipient BLOB NOT NULL,
    amount    INTEGER NOT NULL,
    reference BLOB NOT NULL
) STRICT;

CREATE TABLE IF NOT EXISTS proofs (
    position INTEGER PRIMARY KEY,
    proof    BLOB NOT NULL
) STRICT;

CREATE TABLE IF NOT EXISTS eras (
    era       INTEGER PRIMARY KEY,
    first     INTEGER NOT NULL,
    last      INTEGER NOT NULL,
    transfers INTEGER NOT NULL,
    -- The first and the last second in which any of its transfers was issued.
    earliest  INTEGER NOT NULL,
    latest    INTEGER NOT NULL
) STRICT;

CREATE TABLE IF NOT EXISTS keys (
    era      INTEGER NOT NULL,
    key      INTEGER NOT NULL,
    position INTEGER NOT NULL,
    issued   INTEGER NOT NULL,
    PRIMARY KEY (era, key, position)
) STRICT, WITHOUT ROWID;

CREATE TABLE IF NOT EXISTS spans (
    second      INTEGER NOT NULL,
    first       INTEGER NOT NULL,
    last        INTEGER NOT NULL,
    transfers   INTEGER NOT NULL,
    amount_high INTEGER NOT NULL,
    amount_low  INTEGER NOT NULL,
    PRIMARY KEY (second, first)
) STRICT, WITHOUT ROWID;

CREATE INDEX IF NOT EXISTS spans_by_position ON spans (first);

CREATE TABLE IF NOT EXISTS notes (
    name  TEXT PRIMARY KEY,
    value BLOB NOT NULL
) STRICT;

-- sqlite/tally.rs says what these are.
CREATE TABLE IF NOT EXISTS tallies (
    kind   INTEGER NOT NULL,
    bucket INTEGER NOT NULL,
    sum    INTEGER NOT NULL,
    PRIMARY KEY (kind, bucket)
) STRICT, WITHOUT ROWID;
