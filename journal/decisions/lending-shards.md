# Lending shards, and 400 million wallets

> 2027-01-08, `3d358949`. **Holds.** The change follows that commit. Memory and the restart meet their targets. A checkpoint's time and its tail do not.

## The problem

With 400 million wallets a validator should take 48 GiB, build a state in 30 s and restart in 45 s. But the rules' thread copied every shard for each
checkpoint, which is 25 GB at that size. One thread encoded, hashed and synced the chunks, and one inserted the accounts at a start.

## What changed

- **A shard is lent, not copied.** Its pages go behind an `Arc`, and rows that change meanwhile go in a small map until the loan ends.
- **Shards are encoded side by side,** then cut into the same chunks as before, which are hashed and stored side by side. A slice takes the shards that are due
  if the build is to end in a third of a turn, and at most eight. So a small ledger still uses about one thread.
- Only lanes that settled from unlisted entries, or are parked, are compared with the cut.
- Each core loads one stretch of the chunks. A download's chunks are stored, and compared with the ledger, side by side.

Two layouts were argued and not built. Addresses apart from counters would let the directory share them, and cost the rules a second cache miss for each account.
Rows of atomics would do the same with no such miss, and change every accessor of the safety core. The directory still takes its 13 GB.

## 40 million, old and new alternately

On a quiet machine with 32 EPYC cores and no IFMA:

    lantern-lab solo --committee 100 --wallets 40000000 --uniform --cores 8 --rate 400000 --seconds 60 --restart-at 45 --checkpoint-kib 300000 --seed 1 --cache cache --out run

| | Old | New |
|---|---|---|
| Loading the opening state, s | 8.61, 1.42, 1.44 | 0.76, 0.70, 0.66 |
| Loading the state at the restart, s | 1.70, 1.64, 1.46 | 0.80, 1.01, 1.02 |
| The rules' thread in the first 43 s, user CPU-s | 10.9, 11.3, 11.2 | 10.0, 10.2, 10.1 |
| `checkpoint_s` | 15.7, 15.9, 16.0 | none ended, 16.0, 15.7 |
| `validator_cpu_us` | 17.7, 17.6, 17.4 | 17.5, 18.6, 17.9 |
| `restart_s` | 11.6, 12.0, 13.3 | 13.5, 8.3, 11.4 |

The first old run touched the virtual machine's memory for the first time. The rules' saving includes the load, which that thread no longer does. Runs differ in how many
builds they saw and how much log they replayed. Each change was not timed by itself.

**The rate was a mistake.** It assumed IFMA, and slightly overloaded the eight cores. So both builders got only the half turn's pace at which they stop yielding, and these
runs say nothing of the tail.

## 400 million, new only

    lantern-lab solo --committee 100 --wallets 400000000 --uniform --cores 8 --rate 200000 --seconds 135 --restart-at 100 --cache cache --out run

| | Second run | Third run | Target |
|---|---|---|---|
| Memory, GiB | 44.4 | 44.1 | 48 |
| `restart_s` | 31.5 | 24.6 | 45 |
| Of that, the state and the log | 8.7 and 15.6 | 10.8 and 8.1 | |
| `current_s` | not within 35 | 26.1 | |
| `checkpoint_s` | **none ended before the kill** | **37.9** | 30 |
| One second's p99, at first and at worst, ms | 260 and **762** | 280 and **950** | the same |

The first run passed its limit of 285 s, and left no figures. The final state was right in both others, and so was the third's checkpoint.
The host was busy: the machine's processors waited 355 and 246 s for it, and a transfer cost 27 to 29 µs against 18. The log's syncs had a p99 of 129 and 154 ms, against
about 15 at 40 million. So the disk or the processors may be the limit, and we have not found which.

## Not done

- Replay is still on one thread, at 0.5 to 0.9 µs a transfer. At a million a second, 45 s of log would by itself take 23 to 40 s.
- Nothing paces the blobs' syncs, and every open lock is still logged again in one step.
- Catching up on 90 million transfers was not measured. At 400 million accounts that is fetched as entries, which cannot take under 30 s on one thread.
- A shard's index still grows on the rules' thread.
