# I4: Lost receipts are called complete, and are never fetched again

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed

With a proof deleted, the status said `complete`. A finding of damage was erased by the next sample or a restart. Fetching one lost row again cost the other nine of its batch their receipts, and what was fetched again was counted twice.

## The cause

The audit looked at one row in 65,000, and only once. The ledger was rebuilt from rows alone, and old spans were kept.

## The fix

Every entry is rebuilt and verified, signatures included, and compared with its keys and spans (`check.rs`). The audit does that for new rows, and a scrub does it for all rows, for ever. A search that meets a broken receipt reports it too.

Damage is kept in the notes until it is mended. A survey checks every row, sets aside the entries that fail and any repeats, writes keys and spans again, and gives a new ledger (`mend.rs`). What is missing is then a hole. Nothing is deleted, and rows that verify again later are taken in afresh.

## What it cost

Each new row is read once more, and each batch is hashed and verified once more. The scrub takes up to a tenth of a core. A survey reads the whole history, and holds a second ledger meanwhile. That is measured below, but not at full load. Until the scrub reaches a damaged row, lists without proofs can be wrong about it. On ClickHouse, beyond four million transfers, the scrub only samples the keys. The database is now version 2.

## Tests

`mending.rs` does nine kinds of harm before and after an audit, on both databases. The four cases that first showed this failed before the fix. [Two older tests were replaced](../replaced-tests.md). Databases that `8fbde3f` had written, on SQLite and on two ClickHouse shards, were upgraded with no damage reported and their cursors good.

## The independent attack

Three things broke, and are mended. Each was seen before its fix.

- **A crash in a repair.** A follower that had passed hidden rows missed them for good, if the indexer crashed just after their keys were back. The new run is now saved before the repair and shown after it.
  `a_follower_that_passed_hidden_rows_during_a_repair_starts_again_even_after_a_crash` tests that.
- **Sampled keys.** On ClickHouse beyond four million transfers, the survey drew a new sample, and so could overlook the loss that had called for it. With that limit set to zero and 48 of 16,000 keys deleted, two indexers of three
  called themselves whole again without the keys. A key that was missed is now in every later sample, and four of four got them back. The indexer's tests also pass on two shards with that limit at zero. In CI there is only
  `a_key_that_one_sample_missed_is_in_every_later_one`. A survey now [makes sure of every key](Z155-a-survey-sampled-the-keys.md).
- **A statement that nobody reads:** [Z60](Z60-a-statement-holds-up-a-repair.md).

What is answered before damage is found is [Z61](Z61-damage-that-is-not-yet-found.md), which is partly fixed. Each test in `mending.rs` was seen to fail with a part of the fix taken out.

The cost was measured with `lantern-lab history`: four validators, 100,000 wallets, and 3,000 transfers/s for 40 s, in release builds of `8fbde3f` and `e5a824d`. Each ran once, on four cores of a busy machine, so the figures are rough.

| | SQLite, before | After | Two ClickHouse shards, before | After |
|---|---|---|---|---|
| The indexer's processor time for a transfer | 49 µs | 72 µs | 30 µs | 47 µs |
| Its memory | 149 MiB | 266 MiB | 114 MiB | 149 MiB |
| Until a payment is found, p99 | 1.0 s | 1.0 s | 1.0 s | 1.0 s |
| Recovery from a kill | 3.2 s | 3.1 s | 3.1 s | 8.3 s |

The scrub's tenth of a core would be up to 33 µs a transfer at that rate. ClickHouse's own work was not measured, nor was the full load. Nothing was lost or repeated, nor with seven validators under `--chaos 7` beside a `worst` liar,
nor on ClickHouse beside a `lying` one.
