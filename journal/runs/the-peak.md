# A million transfers a second

> 2027-01-08, `9decd14b`. **A record.**

## The question

Do 100 eight-core validators, with 33 dark, settle a million transfers a second with a p99 within a second, across checkpoints? If not, what is the highest rate that holds, and what holds it?
One validator needs about eight cores at that rate, and the load and its gateways about 40, so 32 cores cannot show it.
Every validator sees every transfer, so seven validators show a validator's limits. Only a hundred show the gateways' links, and the slowest of 67 machines.

## The answer

**No. They held 360,000 a second with a p99 of 705 ms, and carried 500,000 with 1,114.** Each is one run. We offered no more at full size, and took no floor.
The limit is the rules' thread of the slowest validator.

## Every run

All had four regions, 40 million wallets, 1% of senders crashing, and 300 reads a second. Each validator had eight virtual cores of an EPYC with IFMA, and about one of those carried its network.
Runs 1 to 4 were of `9decd14b`, built incrementally and without LTO. Runs 5 and 6 were of `589ca243` and the changes below, with LTO. Times are in ms, and p99 unless marked.

| Run | Validators (dark), gateways | Cores | Offered, for | Settled a second | Confirmed: p50, p99 | Spendable | Read | Abandoned | A validator's µs, and its rules' | Stolen from a validator, most | Promises |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 7 (2), 12 | Zen 5 | 600,000, 40 s | 421,500 | 7,078, 30,933 | Never | 4,456 | Never | 10.2, 1.6 | 32% | **P5 and P6 broken** |
| 2 | The same | | 350,000, 40 s | 347,000 | 254, 549 | 11,403 | 1,147 | 14,287 | 10.4, 1.5 | 27% | Held |
| 3 | The same | | 600,000, 30 s | 544,900 | 1,475, 7,406 | Never | 3,408 | Never | 8.7, 1.2 | 6% | **P5 and P6 broken** |
| 4 | 100 (33), 30 | Zen 4 | 500,000, 40 s | 290,000, falling to 120,000 | One shard: 40,894, never | | | | | 13% | **Unchecked.** P5 cannot have held |
| 5 | 100 (33), 24 | Zen 5 | 360,000, 45 s | 356,900 | 324, **705** | 983 | 8,126 | 3,310 | 11.2, 1.6 | Under 12% | Held |
| 6 | The same | | 500,000, 45 s | 492,900 | 451, **1,114** | 1,524 | 4,981 | 3,310 | 8.7, 1.2 | Under 12% | Held |

Runs 5 and 6 each computed a checkpoint under load, though run 6's was certified a second after the load had ended. Their links carried 107 and 100 bytes a transfer. Run 6's backlog grew by 4,300 a second.
We cut run 4 off before its loads had written their summaries.

## What holds the rate

In run 6, validators' machines were 30% idle. The last voter kept a batch for 50 to 120 ms before its rules, and 65 to 165 before verifying. These are three validators' threads, in percent of a core:

| | Running | Waiting for a core |
|---|---|---|
| The rules | 52 to 64 | 13 to 18 |
| Verifying | 267 to 310 | 101 to 187 |
| Payment feeds | 24 to 40 | 10 to 33 |
| The log, and sockets | 37 to 48 | 59 to 88 |

- **Nearly half of the rules' time is not on gateways' messages.** At one validator those took 0.41 s a second, its own work 0.19, peers' 0.10 and strangers' 0.04.
- The rules wait for a core for a fifth of their time, though the other threads have a lower priority. We did not try a still lower one.
- That validator used vouches for an eighth of its batches.
- Its peers sent it 15 MB/s. Each of 66 lists each of 650 entries a second, which would explain most of that, and perhaps [the 22 MB/s beside attackers](small-batches-at-full-size.md). We did not count by message.

## Overload collapses

**In run 4, goodput more than halved.** Gateways' machines went from 11 to 57 MB/s in, and had no idle time. Wallets then took their gateways for silent, and moved. The load itself took two of each six cores, and long replies up to one.
We think that subscribers moved too, and had old receipts fetched again, with certificates that refusals had made long. That is not shown, and not mended.

In runs 1 and 3, validators' room for strangers was full. The lab's crashing senders and its probes are strangers, from one address a shard, and they try again ten times a second.
So we take the transfers that P6 missed for ones that no validator ever locked. That is not shown either. In run 3, 16 honest payments were never confirmed, and in run 1, 209.

## Stolen time

Run 1's slowest machine lost 32% under the load, but 2% under a loop that never slept. So most of it seems to be the wait to wake a halted virtual core.
In run 3 we kept every core spinning at the idle priority, and it lost 6%. But the spinners took up to two cores while verifying waited.
From run 4 on, the kernel polled when idle, because a process held `/dev/cpu_dma_latency` at zero. What that costs a sibling hyperthread is not known.

## What changed

| Change | Why |
|---|---|
| A feed is searched by hash, and an entry's certificate is looked at only if it pays a watched account | Each gateway's poll made a search of a tree for every transfer. Feeds took up to 0.76 of a core in run 4 |
| Of the votes that refuse one run whole, only as many are sorted as can matter | That sort was a fifth of the feeds' time in run 4, and the rules make it too |
| One missed checkpoint causes no download, if there is room to wait | At a million a second, one turn's log is 3.2 times what makes a checkpoint due. A test shows it, and no run |
| The lab derives wallets from a table | Every machine of every cluster waited for it |

We timed old and new in turn on one machine. **Only the new build had LTO,** so these overstate the gains, and the first may be none. The second change was not timed alone.

| | Old | New |
|---|---|---|
| Feeds' threads, ms, with four validators and four gateways at 30,000 a second for 4 s | 41, 43, 38 | 34, 38, 35 |
| `prepare` for a million wallets, core-seconds | 11.0, 11.3, 10.9 | 7.1, 7.8, 7.3 |
