# A cheaper rules' thread

> 2027-01-01, `6d17e6e`. **Partly holds.** The account index and the allocator's setting remain. Trails are [gone](paying-for-locks.md), and locks and
> prefetching were [rewritten](cheap-validators.md).

The rules run on one thread. It was 97% busy at 500,000 transfers a second, and on rented machines it limits a validator
that [skips vouched signatures](vouching.md). `perf` showed almost no computing there. The thread waits for memory.

**Every figure here is from a shared machine**, at a load average of 15 to 45. The same binary varied by half from one run to
the next. [The results](../runs/runs-on-one-machine.md) are measured apart.

## On a scratch benchmark
It had 40 million accounts and 6,000 batches of 750 in the lab's mix, with 40 batches locked at a time and no signatures.
Variants ran side by side, several times each. Medians were too noisy, so these are the fastest twentieth of the batches, in
nanoseconds a transfer. Each row includes those above it.

| Change | Vote | Settle | Runs |
|---|---|---|---|
| Before | 395 to 542 | 514 to 906 | 8 |
| Our own index for the ledger; the sender looked up once; trails that grow in place | 336 to 357 | 513 to 599 | 4 |
| Each account's locks in a box | 232 to 345 | 445 to 699 | 8 |
| Settled slots filed 256 at a time | 246 to 296 | 372 to 420 | 4 |

- **The index.** A hash table reads a tag, then a value, then the account: three misses. Ours keeps the tag and the place in one
  cell. [We had said](../incidents/full-scale.md) that we needed no table of our own. It is 60 lines, with no `unsafe`.
- **Boxes, which we expected to be slower.** The top symbol was `memmove`, copying a lock, and 95% of its time was its first load.
  We think that load waited for earlier stores to a table of several megabytes. With pointers in the table, it fits in the cache,
  and `memmove` fell from 14% to 2%.
- **Filing together** lets the misses of the history's table overlap, in a loop that does nothing else.

These did not earn their place:

| Tried | Result |
|---|---|
| Warm 256 transfers at a time, and not 64 | Medians of 378 to 451 to vote, beside 379 to 398 |
| No warming of locks | Settling took 1.67 to 1.68 times as long as voting, beside 1.54 to 1.65. Weak evidence; the warming stays |
| The history as a list with our index | 348 to 553 to settle: no better than filing together, and more code |
| Work out a certificate's shortfalls once | Not built. All of `Entry::certified` was under 1% of the thread, with honest votes |

## In the real process
A thread that sleeps wakes to a cold cache, so the process gained less than the benchmark, and showed other costs. Addresses are now
compared and hashed as two numbers: `memcmp` was a third of a checkpoint's time. Warming covers all of a lock. A shard is copied for
a checkpoint into room of the right size. The timed sync waits 25 ms from the last sync of any kind. We made these four together.

Then 13% of the heap was not in huge pages, and 43% on a rented machine. It was the newest part, where the batches and locks are.
The allocator gives back idle memory 2 MiB at a time, but if part of that is in use again, it gives back the rest in pieces, which
splits the page. So a validator now keeps what it frees, and 99.5% is in huge pages. The price is that its memory stays at its peak.
That was 4,034 MiB after 190 s at the full rate, with two checkpoints. A reload of four million accounts reused the old ledger's
memory. We did not try a reload of 40 million.

`lantern-lab solo` at 500,000 a second for 8 s, with the lab on the same eight cores, in this order. "Before" also predates vouching.

| | Before | After | Before | After |
|---|---|---|---|---|
| The rules' thread, µs a transfer | 1.34 | 1.10 | 1.68 | 1.13 |
| Verifying, µs | 4.01 | 4.61 | 4.44 | 4.81 |
| Whole process, µs | 5.80 | 6.09 | 6.49 | 6.50 |
| Bare signature, µs | 3.21 | 3.20 | 3.07 | 4.43 |

At 400,000 a second, one pair gave 2.24 µs and 1.01 for the rules, and 7.80 and 5.47 in all. So the rules are cheaper by a fifth to a
half, and **the whole process is not shown to be**: verifying is most of it, and moves with the neighbours.

## What is left
Over those 190 s at 150,000 a second a transfer cost 7.3 µs, and the bare signature had been timed at 2.9. That is 2.5 times, and
the target is 2. Verifying took 4.9 µs, the rules 1.1, the sockets 0.5 and the log 0.4. Verifying includes decoding, the tree, and 67
votes for every 750 transfers. The sockets and the log are mostly the kernel waking threads, which is dear in a virtual machine.
Those costs come with each batch, so longer batches would lower them, and add to the latency.

## Without IFMA
There the conservative verifier is the quicker, 27 µs against 33, so it is now the default on an x86 processor that lacks IFMA.
We have measured no other kind of processor.
