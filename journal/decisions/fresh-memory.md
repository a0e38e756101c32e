# Memory that the host must find, and cores that others hold

> 2027-01-10, `daee57ca`. **Holds in `solo`.** The cure for the host's unmapping has met no real case yet.

With a third of the committee dark, a stall on any one of 67 machines is everyone's. This entry is about the stalls that the machine causes.
[The next](a-thinner-rules-thread.md) is about those of the rules. All figures are from Firecracker guests on Zen 5. Those from one machine had a load average of 60 to 100, so trust pairs.

## Fresh memory

A loop that touched 8 GiB in huge pages took **5.35 ms for each 2 MiB** (p99 13, worst 21). Run again at once, it took 0.06 ms. The host backs a page when it is first touched,
and this guest hands back whatever has been free for a minute. So a growing heap costs 2.6 ms a MiB, on whichever thread comes first. At a million transfers a second the heap
grows by 200 bytes a transfer for 16 s, and by 30 until the history is full. That is 0.5 µs a transfer, in lumps of 5 to 20 ms.

| Option | Outcome |
|---|---|
| Touch some gigabytes at the start | An earlier trial. But a process cannot know its rate, and a test runs 100 validators on one machine |
| Give the allocator an arena that is touched ahead | Not built. It makes arenas of its own while the ledger loads, and fills those first |
| **Ask the allocator for its next blocks, free them, and touch one** | Built, in `node/heap.rs`. It needs no `unsafe`. It keeps a quarter of the resident memory ready, up to 1 GiB, so a small process keeps none |

| `solo` at 800,000 a second, for 10 s, in turn | Without | With | Without | With |
|---|---|---|---|---|
| Faults a second, on the rules', verifying and sockets' threads | 117 | **0** | 112 | **0** |
| The rules' longest step, ms | 27 | 5 | 6 | 7 |
| A batch's time in the validator, mean and p99, ms | 49, 385 | 15, 86 | 25, 86 | 20, 98 |
| Peak memory, MiB | 6,323 | 7,475 | 6,347 | 7,444 |

In the second pair the guest had just freed enough, so faults were cheap, and **nothing was gained.** The first run also met a slow disk. The price is 1.1 GiB, and a gateway no longer gives memory back.
The work is moved and not saved: the toucher took up to 38% of a core.

Our first blocks were of 32 MiB less a little. The allocator rounded them up into two of its units, half of every second unit stayed untouched, and 39 faults a second remained.

The log's page cache is fresh memory too, whenever the heap has taken the pages that old segments freed. It adds up to 4 ms to a sync. Direct writes would end that, and took 0.16 ms of processor against 0.26.
We did not build them: a segment would need padding, and followers read its tail through the cache.

## The host unmaps the ledger (Z3503)

At full size one validator's rules sometimes ran two to four times slower for seconds, with no stolen time. In one run of 80 s at 150,000 a second, that hit six machines of 67, five of them as the load began.
These are the milliseconds that the thread ran in each second:

| Machine | Usual | From the first slow second on |
|---|---|---|
| One, in the run's 28th second | 320 | 598, 727, 568, 482, 460, 452, 431, 369 |
| One, after 90 s at rest | 400 | 797, 886, 904, 743, 536, 439, 414 |

The guest counted one to three faults a second. The excess halves in under two seconds, and sums to 1.5 and 1.9 s. The ledger has 640,000 pages of 4 KiB, and that load touches about 240,000 a second at random.
So it fits **one fault of 3 µs on each page of the ledger,** taken by the host. Balancing NUMA nodes does just that. We cannot see the host, so this is inferred.
On our own machine, reading 512 MiB that had rested for minutes took 8 to 14 ms in three tries of six, against 1, but never the 400 of a whole unmapping.

| Option | Outcome |
|---|---|
| Verifying threads prefetch the rows | A prefetch of an unmapped page is dropped |
| They read the rows | That races with the rules, and with the freeing of a ledger |
| They have the kernel read a few, and all if that is slow | Built in `a3824da0`, and removed. A row cost 1.1 µs, where we had guessed 0.15. The call's own cold start passed for faults in a sixth of batches. It took 14% of a core |
| **One thread probes 32 pages ten times a second, and all cores then read every page** | Built, in `node/paging.rs`. A probe takes 50 µs. By arithmetic eight cores take 0.3 s, and at rest it is done before any load comes |

`lantern_validator_paged_in_total` counts those sweeps. If a machine slows in this way and it does not rise, the inference or the probe is wrong.

## Waiting for a core

A vote wakes a thread about twelve times, seven of them within its sync. On a busy core each could wait 4 ms for a verifying thread's slice to end, whatever their niceness. On a machine that lost 45% to steal,
the sockets' thread waited for a core 70% of the time. From Linux 6.12 a thread with a shorter slice goes ahead at once, so `give_way` now asks for a slice that grows with the niceness.

| The log's thread waited for a core, µs a wake-up | Three runs each, at 400,000 to 700,000 a second |
|---|---|
| Before | 390, 437, 537 |
| With short slices | 45, 87, 113 |

That takes one `unsafe` call, since no library that we use has `sched_setattr`. Niceness was also absolute, so a server that was started at −15 left its verifying threads at 5. It is now relative.

## The sync

On ext4 with no journal, an append and its `fdatasync` sleep 4.5 times, and the watermark 3 more.

| 52 KiB and a sync, in a scratch loop | Sleeps | Processor, ms |
|---|---|---|
| Append | 4.5 | 0.26 |
| **Allocated ahead, with the length unchanged** (built) | 3.6 | 0.19 |
| Written before | 3.0 | 0.18 |
| Direct, and written before | 3.0 | 0.11 |

In `solo` that gain was within the noise: syncs took a mean of 1.19 ms against 1.25. To leave the watermark unsynced would save two fifths. But after a power cut, damage to the last records could then pass for a tear, so we kept it.
About one run in four on our shared disk had a sync of 0.3 to 4 s. We took those for the neighbours', and did not prove it.
