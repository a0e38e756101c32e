-- store.rs says what each table is for. These statements work on ClickHouse 18.16, and on current versions.
--
-- position / 2097152000 is the second in which a row was stored, so each partition is a month of the indexer's clock.
-- A granule is the least that a lookup reads, and each table's is about one compressed block of 64 KiB.

CREATE TABLE IF NOT EXISTS transfers (
    position  UInt64,
    issued    UInt64,
    sender    FixedString(32),
    sequence  UInt64,
    recipient FixedString(32),
    amount    UInt64,
    reference FixedString(16)
) ENGINE = MergeTree()
PARTITION BY toYYYYMM(toDateTime(intDiv(position, 2097152000), 'UTC'))
ORDER BY position
SETTINGS index_granularity = 2048, old_parts_lifetime = 60;

CREATE TABLE IF NOT EXISTS proofs (
    position UInt64,
    proof    String
) ENGINE = MergeTree()
PARTITION BY toYYYYMM(toDateTime(intDiv(position, 2097152000), 'UTC'))
ORDER BY position
SETTINGS index_granularity = 16, old_parts_lifetime = 60;

CREATE TABLE IF NOT EXISTS keys (
    key      UInt64,
    position UInt64,
    issued   UInt64
) ENGINE = MergeTree()
PARTITION BY toYYYYMM(toDateTime(intDiv(position, 2097152000), 'UTC'))
ORDER BY (key, position)
SETTINGS index_granularity = 8192, old_parts_lifetime = 60;

CREATE TABLE IF NOT EXISTS spans (
    second      UInt64,
    first       UInt64,
    last        UInt64,
    transfers   UInt64,
    amount_high UInt64,
    amount_low  UInt64
) ENGINE = MergeTree()
PARTITION BY toYYYYMM(toDateTime(intDiv(last, 2097152000), 'UTC'))
ORDER BY second
SETTINGS index_granularity = 8192, old_parts_lifetime = 60;

CREATE TABLE IF NOT EXISTS notes (
    name    String,
    version UInt64,
    value   String
) ENGINE = ReplacingMergeTree(version)
PARTITION BY name
ORDER BY name
SETTINGS index_granularity = 1, old_parts_lifetime = 60;

CREATE TABLE IF NOT EXISTS lease (
    term UInt64,
    beat UInt64
) ENGINE = ReplacingMergeTree(beat)
ORDER BY term
SETTINGS index_granularity = 8192, old_parts_lifetime = 10;
