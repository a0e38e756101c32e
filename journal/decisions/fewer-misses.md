# Fewer cache misses in the rules

> 2027-01-02, `980bd0e`. **Partly holds.** What it kept is still there, but its figures were overtaken by [the next attempt](cheap-validators.md).

Once a backlog waits in one queue, capacity sets how fast it drains. We wanted the rules' thread at half its cost in `0a79fc8`, and
a whole validator at twice the bare check of a signature. **The thread now costs about three quarters, so the first target is
missed. The second is not shown either way.** This follows [the first attempt](the-rules-thread.md).

## How it was measured
All figures are from a shared virtual machine at a load average of 20 to 150, with no counters for cycles or instructions. Builds
had the release settings. One binary's cost varied by a quarter between runs, and the bare check from 5.2 to 9.8 µs. So we ran two
builds side by side, in `lantern-lab solo --committee 100 --rate 150000`, for 12 to 20 s. We sampled them with `perf`, and give the
rules' samples for each 100 samples of Ed25519 in the same process. That work is the same in every build.

## What the profile showed
In `0a79fc8` with two million wallets, verifying took 124 of those units, the rules 21, the sockets 9 and the log 6.5. About a third of the
rules went on copying locks and allocating room for them, and a quarter on the ledger.

Depth and the reserve had since added two costs, which the lab shows now that its reserve is above zero. A payment below the reserve
must go to an open account, and that lookup was the only one not warmed. With 40 million wallets it took about 30% of the thread.
And every long run derived its sender's stake address again, which took 2 to 3%.

## What we kept
Each row is a run of its own, so compare only within a row.

| Change | Wallets | Before | After |
|---|---|---|---|
| A young lock is a reference into its batch | 2M | 22.4 | 18.9 |
| A batch's rows are found once, recipients included, and kept until it settles | 40M | 27.3 | 19.3 |
| A shard's opening accounts share one page | 40M | 22.7 | 18.7 |
| Stake addresses are remembered (measured together with one unit of compilation, below) | 40M | 21.4 and 18.7 | 20.3 and 17.9 |

- **Locks.** An account whose only locks come from one vote takes 24 bytes of a table, and allocates nothing. Its locks are copied
  out if a second vote, a recovery or a finisher changes them. A lock that lasts must not pin its batch, so at most 2^18 transfers
  stay pinned, and the oldest batch's locks are copied to make room. The simulator is too small to reach that limit, so a unit test
  compares the locks with a plain model at several limits.
- **Rows are hints.** The address at a row is always compared, so safety does not rest on a row being right.
- **One page.** We had not counted the table of pages as a miss. At 40 million accounts it has 1.9 MB, and reading it cost as much as
  reading the accounts. Our first version left a thirty-second spare in that page. With two million wallets that raised a
  validator's memory from 263 to 334 MiB, probably because the allocator rounded the size up. In whole pages it is 279, against 285
  in `0a79fc8`. The table's figure is of the first version.

## What we did not keep

| Option | Why not |
|---|---|
| Compile `lantern-core` as one unit | With the stake addresses it gained 4 to 5%, of which the profile gives them over half. It also makes that crate's build serial. |
| Fewer copies in decoding, verifying and logging | Not built. What could go came to about 1.4% of the process. Four fifths of verifying is inside the signature library. |
| File history on another thread | Not built. It is 8% of the rules. A vote must find a slot that has just settled, so the newest slots would still need an index here. |
| Work out the ids in peers' pages while verifying | Not built. It would move about 3% of the rules, and save nothing. |
| Fewer wake-ups and syncs | Not built. The kernel is 15% of the rules, but a thread with a backlog does not sleep. The whole log is 4% of the process. |
| Let equally loaded validators verify different batches | Not built. Votes follow each gateway's order, so a validator that waits for a vouch cannot vote on its own next batch. We expect a round trip for each batch. |

## Against `0a79fc8`
With 40 million wallets, side by side, in µs a transfer. The old code has no reserve, and so does less.

| Run | Rules, old | Rules, new | Whole process, old | Whole process, new | p99 in ms, old and new |
|---|---|---|---|---|---|
| 20 s, no checkpoint, before the stake addresses | 1.48 | 1.18 | 11.1 | 11.3 | 2,458 and 344 |
| 110 s with a checkpoint, both on the same 12 cores | 1.59 | 1.21 | 10.2 | 11.0 | 23,593 and 160 |

The old validator fell behind in both, which makes its batches larger and cheaper. We did not find out why it did. **The whole
process is not shown to be cheaper.** In the second run the bare check was timed at 6.9 and 9.4 µs, which is too noisy for a ratio.
In another pair of 115 s, at a load average of about 100, both fell seconds behind, and only the new one kept the rate.

On two cores, for 20 s with no checkpoint, the new validator settled 149,626 a second, with a p99 of 385 ms. It took 11.8 µs a
transfer, and its rules 1.57. The bare check took 5.3, so that ratio is **2.2**.

## In calm
Ten validators at 15,000 a second, with two million wallets, for 10 s, alternately on 12 cores of the busy machine. The new code
includes the gateway's flow control and the budgets.

| | Old | New | Old | New | Old | New |
|---|---|---|---|---|---|---|
| A validator, µs | 26.1 | 26.5 | 33.4 | 28.4 | 28.9 | 28.9 |
| Gateways, µs | 70.5 | 73.6 | 86.1 | 78.6 | 75.4 | 80.0 |
| p99, ms | 50.7 | 30.5 | 92.2 | 43.1 | 36.9 | 45.6 |

That is within a tenth. Two earlier sets were worse:
- With the first version of the large page, five pairs gave validators 8% less to 12% more CPU, and gateways 9% less to 17% more. The
  new p99 was 26 to 40 ms, against 24 to 26 and one of 557. The profile showed the new validators faulting in eight times as much
  memory, which led us to that page's size. We did not prove that it was the cause.
- With the final code, while the machine's load was about 100, three pairs gave validators 4 to 20% more, and gateways 2% less to
  38% more. The p99 of both ranged from 117 ms to 1.9 s.

The comparison should be repeated on a quiet machine.

## What is left
Ed25519 is two thirds of a validator, so no work on the rules can add much capacity for each core. By the library's figures, a
certificate's 67 signatures are about an eighth of that, since so small a batch is dear. They could be checked together with the
senders' signatures. In the rules, the ledger's misses are still the largest part, at about a third.
