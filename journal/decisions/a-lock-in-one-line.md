# A lock in one cache line

> 2027-01-08, `5570e50d`. **Partly holds.** The target of 0.65 µs was met in three runs of `solo` in five, and not yet on a real network.

## The problem

One thread runs a validator's rules. To carry a million transfers a second with half as much again to spare, it may take 0.65 µs for each.
It took about 1.1 in `solo`, and among 67 real validators it was the first thing to fill. This follows [two](the-rules-thread.md) [attempts](fewer-misses.md).

## The roofline

A transfer needs seven random cache lines: its sender's row and its lock at the vote and again at settling, its recipient's row at settling and often at the vote, and a cell of the history.
On our virtual EPYC a row costs about 40 ns even when prefetched. The time is spent in the prefetch instruction, so we take it for the walk of two page tables.
That makes about 0.2 µs. The permit's hash adds 0.03, and other hashes and checks about 0.1. **So the floor is about 0.35 µs,** before any message or read.

## What changed

| Commit | Change | Its evidence, as a share of the thread's samples |
|---|---|---|
| `b94b72de` | A bucket of the locks' table is one cache line, and removing moves nothing. Locking, copying out and waiting reads prefetch it. Small functions are inlined | A scratch loop of votes and certificates, on 40 million accounts, went from 570 to 450 ns |
| `b94b72de` | A report copies out the locks of old batches, once, and then goes over only copied locks | **Not measured.** The pass over all locks was a fifth under attack |
| `b94b72de` | A verifying thread derives the stake address for account information | Not measured. We put it at 5% among seven real validators |
| `70024d4b` | A validator signs with AWS-LC | 10% became 5%, at 200,000 a second |
| `5570e50d` | A tick goes over only the barriers that are still ahead. Pushed barriers and overdue accounts are in hash maps. A busy sender's lock is found by arithmetic | These searches were about 8% at full size. Not measured there since |
| `823038d9` | A read's list of locks keeps no table beside it | `Waits::wait` fell from 3.9% to under 1% |

The list of copied locks costs 40 to 80 bytes for each account whose locks last. `70024d4b` and `5570e50d` left the hash of the simulator's effects over 400 seeds as it was.

## Every run

These are `solo --committee 100 --gateways 30 --reads 300 --crash-rate 0.01`, for 5 to 8 s, with the builds in turn. The validator was linked alone, with the release profile.
The machine's load average was 150 to 300, and one build varied by a third. Figures are the rules' µs for a transfer.

| Offered, wallets, cores | Before | With `b94b72de` | And `70024d4b` | And `5570e50d` | And `823038d9` |
|---|---|---|---|---|---|
| 1,000,000, 40 million, 12 | 0.95, 0.88 | | | | **0.62, 0.60, 0.63** |
| The same, earlier and under `perf` | 1.19 | | | 0.77 | 0.92 |
| 300,000, 40 million, 6 | 1.54 | 1.13 | | | |
| 200,000, 2 million, 6 | 1.74, 1.53, 1.57, 1.95 | 1.43, 1.71, 1.69 | 1.52, 1.53, 1.51 | 1.45, 1.70, 1.47 | 1.31, 1.47, 1.66, 1.76 |

**No run settled a million:** the old build settled 460,000 to 723,000 a second, and the new 367,000 to 775,000. The rules' thread was never full. In the last row each step is within the noise.

At full size and 500,000 a second, with only `b94b72de`, the thread ran for 52 to 64% of the time, which is 1.0 to 1.3 µs. Gateways' messages were 55% of that.
The rest was ticks, peers and strangers, which grow less with the rate. Peers alone took 0.1 of a core, much of it for pushed listings and barriers.
That is enough to explain why the rules went [from 1.8 to 2.2 µs](../runs/small-batches-at-full-size.md) at 150,000 a second, but we did not bisect it.

## What failed

| Trial | Result |
|---|---|
| Prefetching each row as its address is worked out | 59 ns a row, against 37 for a tight burst. The processor sees too few at once |
| Groups of 17 to 129, and prefetching up to 33 ahead | All within 4% |
| Prefetching the transfers in a read's pass (`823038d9`, removed in `757ee853`) | Nothing |

## What is left

Prefetching rows is 14% of the thread, and the locks about 20%. The kernel's zeroing of new pages is 5 to 13%, which should end once the history is full. Nothing else is over 5%.
Permits and hashes could move to the verifying threads, for about 0.06 µs, but the safety core would then have to trust them. We did not shard, nor shrink the log.
