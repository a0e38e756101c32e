# Towards a million transfers a second on eight cores

> 2027-01-08, `5f437f7b`. **Partly holds.** No change has had its gain measured. Splitting among cores and waiting for vouches were removed. The second is back [in another form](vouching-by-plan.md).

## The roofline
These are single short runs of `8cf3c353`, on a busy virtual Xeon with IFMA.

| µs a transfer | Floor | Measured |
|---|---|---|
| A validator that checks signatures | 5.5, of which the signature is 4.6 | 7.6 to 8.3 |
| One that is vouched for, in a trial that skipped the checks | 0.9 | 2.1 |
| Its rules' thread | 0.6 | 0.52 to 0.69 in `solo`, and 1.3 among 100 real validators |

Eight cores have 8 µs for each of a million, and the rules' thread has 1.

## Why `solo` showed half of the rules' cost
Its certificates came at once, so few locks were ever open. It had no reads, repeats or finishing either. `bd9f2fe7` added all four.
These runs had 20 million wallets and batches 25 ms apart, for 6 to 8 s, on eight cores of an EPYC whose load average was 68 to 148. Each is one run, before the changes below.

| `solo` | Offered | Settled | Whole process, µs | Rules, µs | p99, ms |
|---|---|---|---|---|---|
| The old | 150,000 | 148,900 | 9.2 | 0.95 | 49 |
| The new | 150,000 | 145,900 | 11.6 | 1.88 | 105 |
| The new | 1,000,000 | 511,200 | 8.1 | 1.27 | 5,898 |

In the last, searching the locks' table and copying locks out of their batches took over a fifth of the thread, and prefetching accounts a ninth. The kernel took a fifth of
verifying. It was probably compacting memory for huge pages, since the machine had little free.

## What changed

| Change | Why | Commit |
|---|---|---|
| The caps on pinned, parked, batched and undone transfers grow with the memory, and so does the default disk budget | At a million a second the undo log held 4 s of the 16 that a cut needs, and pins about one round trip | `3cc73cdc` |
| 512 or more new signatures are split among up to half of the cores | Bursts make the tail. Smaller parts cost more for each signature | `51eb45a6` |
| Listed gateways have a head start of 2 ms in both queues | Short messages wait for the next batch, and could then go ahead of it | `51eb45a6` |
| A read's barriers join the batches' equation | They have the certificates' keys, which are then decoded once | `51eb45a6` |
| With no idle core, two gateways in five wait for their vouches | By arithmetic, 7.6 µs become 5.4 | `51eb45a6` |

We first meant gateways to name their checkers. A rule at each validator needs no message, and never leaves a core idle. So we expect it to escape the collapse of
[checking fewer](checking-fewer.md). **That is only argued.** Our runs beside dark, slow and worst validators, with and without it, all passed their time limits and gave no figures.

**So that rule was removed, untried.** `51eb45a6` has its code. By reading, a batch that was put off also held up every later certificate and read of its connection.
Splitting went with it, since nothing showed a gain: [beside 33 attackers](../runs/small-batches-at-full-size.md), verifying took a mean of 54 ms with both, and with neither.

## Not built: another way to commit
A scratch benchmark on the same machine's ext4 took 200 turns of each. All raise the watermark with a second sync.

| Mean and p99, ms | 48 KiB | 640 KiB |
|---|---|---|
| Append, as now | 0.97, 2.17 | 1.68, 4.84 |
| Allocated ahead | 0.82, 1.65 | 1.52, 4.00 |
| Allocated ahead, and direct | 0.74, 1.93 | 1.37, 2.92 |
| Written before | 0.68, 1.59 | 1.45, 3.68 |
| Written before, and direct | 0.76, 1.49 | 1.37, 3.62 |

The best saves 0.3 ms, where an earlier trial had saved nearly half. Slower disks may gain more. But there is no segment to reuse until the budget is full, and direct writes send
followers' reads to the disk. A reused segment also holds bytes that senders chose, and a CRC has no key, so after a torn write those could pass for a record.
