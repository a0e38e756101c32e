# Cheap validators: fewer waits for memory, and fewer wake-ups

> 2027-01-02, `63969f5`. **Holds.** [The guide](../runs/figures-on-one-machine-before-0.3.0.md#what-a-transfer-costs) has the present figures.

We wanted the rules' thread at half its cost in `0a79fc8`, and a whole validator at twice the bare check of a signature.
[The last attempt](fewer-misses.md) reached 0.76. **This one reaches 0.49 to 0.58, so three runs of four still miss.** The whole process is a
tenth to a fifth cheaper. [The results](../runs/runs-on-one-machine.md#what-a-transfer-costs) are measured apart.

## How it was measured
Every figure is of `lantern-lab solo --committee 100 --wallets 40000000 --rate 150000` for 6 to 12 s, on eight cores of a virtual
machine whose other cores were compiling. Threads' times are from `/proc`, and functions' from `perf`. One binary's cost varied by
a third from one run to another, so a step is judged by its ratio to `0a79fc8` in the next run, or by the functions that it changed.

## What the profile showed
The rules hardly compute. In a scratch benchmark over 2.5 GB, a load that depended on the last took 308 ns, and a prefetched one 9
to 17 ns. In the real thread a prefetched one took about 35 ns. Two fifths of the thread was the cost of each message: it woke 880 times a
second, each time through the hypervisor and with a cold cache.

## The steps

| Step | Commit | Rules, µs | `0a79fc8`, µs | Ratio |
|---|---|---|---|---|
| The start | `25ae676` | 1.25 | 1.63, some minutes before | 0.77 |
| Prefetch instructions in place of loads, and a list with an index for the history | `77a8679` | 1.40 | not run | no gain beside verifying |
| Short messages wait for the next batch, and signatures are checked in groups | `ce9dbe4` | 1.24 | 1.62 | 0.77 |
| Rows are found by the verifying threads, and accounts are prefetched 16 transfers ahead | `1e394d5` | 1.38 | 1.83 | 0.75 |
| Accounts are prefetched in bursts of 256 | `43bc2fb` | 1.08 | 1.80 | 0.60 |
| Bursts of 32, and a page's entries are looked up together | `a55f775` | 0.82 | 1.57 | 0.52 |

The last row is of 45 s. From the third row on, votes are signed by the conservative library, which added about 0.03 µs.

- **Rows are found off the thread.** A row was a hint already, since the ledger compares the address that it finds. So the index's cells
  became atomic, and verifying threads search a clone that shares them. That took about 185 ns from the rules, and costs those threads 85.
- **The locks have a table of their own,** because a library's does not say where a hash will land. Its functions fell from about 160 ns
  to 70.
- **Short messages wait for the next batch,** but only while batches come less than 10 ms apart, and for no longer than that. Wake-ups a second
  fell from 880 to 470 for the rules, and from 750 to 300 for verifying. With one thread for the sockets in place of two, theirs fell
  from 1,490 to 870. The p99 stayed near 70 ms. A certificate settles up to 10 ms later.
- **Signatures are checked in groups.** Alone, a certificate cost 0.43 µs for each transfer of its batch. A sender's signature cost 3.3 µs among
  817, 3.1 among 1,500 and 3.0 among 2,040, and no less beyond. So a thread takes all that listed gateways have waiting, up to about 2,000.
  A forgery makes its group cost double, and its gateway is fined for all of that.

## The wrong guess: a prefetch does wait
We expected to hide the misses behind other work, by asking for each account 16 transfers before its turn. That was far worse:
530 ns in the prefetches, against about 145 in bursts. The samples fell on the prefetch instructions themselves. We think that one cannot retire until
its address is translated, which under a hypervisor is most of the miss, so only those that fit in the processor's window together overlap.

Large bursts fail in another way: many of their lines were missing when they were used. One run each, in ns a transfer:

| Burst | Ledger | Locks | Sum |
|---|---|---|---|
| 256, prefetched | 167 | 76 | 243 |
| 256, with the locks loaded | 174 | 66 | 240 |
| 64, with the locks loaded | 166 | 64 | 230 |
| 64, all loaded | 178 | 64 | 242 |
| **32, prefetched** | 152 | 36 | 188 |

With these sizes, plain loads were no better than the instruction. We did not try bursts of 32 with loads.

## Built both ways: a gap between syncs
`1f01efc` begins syncs at least 10 ms apart. The log then cost 0.33 µs in place of 0.65, the rules 0.70 in place of 0.81, and the process 6.4 in place
of 7.0. That would probably meet the rules' target. But the p99 rose from 68 to 76 ms. With a third dark every batch waits for the slowest of 67
validators, so nearly every payment would pay the whole gap, and the latency target has less room than the processor has. We took it out again.

## Not built

| Option | Why not |
|---|---|
| Direct writes to the log | In a scratch benchmark a sync took 84 to 109 µs in place of 178, which is 0.1 µs a transfer. Followers' reads would then all go to the disk. |
| Sharding the rules | At a million transfers a second the thread is 53% busy. |
| Letting validators verify different batches | Verifying spreads over cores, and twelve hold a million a second. It would add a round trip to a loaded validator's votes. |
| Signing the log's position less often | It is about 3% of the rules, but a newer position is better evidence of an old disk. |
| Cheaper checkpoints | One in 85 s cost 0.26 µs on its own threads, and about 0.04 on the rules'. A third of that is SHA-256, and two fifths the kernel. |

## What is left
Over 85 s with a checkpoint, the rules took 850 ns: 175 in the kernel, about 180 for accounts, 70 for locks, 55 for the history, 65 for signing and 75 for
peers' feeds. The process took 7.6 µs, of which verifying was 5.3, the log 0.6 and the sockets 0.5.

`solo` has no reads and no distance. With four validators 180 ms apart, at 90,000 a second with reads and crashing senders, the rules took 2.0 µs. About a
quarter of that was deriving stake addresses for the lab's looks at accounts, which a large committee shares out. About an eighth was the reads' passes over the open
locks, which every validator makes. Both are still on that thread.
