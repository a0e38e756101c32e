# Half a second with a third dark

> 2027-01-02, `fccea0f`. **A record.** It is of the code from `25ae676` to `260a6af`, and tells of the changes that those runs led to.

The new flow control had been run only with small committees. These are its runs with 100 validators at third size: 50 three-core machines and four gateways in four regions,
6 million wallets, 50,000 transfers and 100 reads a second, and 1% of senders crashing. Each figure is the p99 of one run of 15 to 45 s, in ms. Only the first and last columns are of commits
on main. [Another page](full-size-with-one-queue.md) has the runs at full size that followed.

| | `25ae676` | With floods bounded, and a wider window | With narrow sockets, and strangers' locks finished | `bdb5f46` |
|---|---|---|---|---|
| 33 dark | 713 | 442 | 442 | 426 |
| … its reads | 1,868 | 1,884 | 1,655 | 1,426 |
| 33 worst | **32,244, and P5 broken** | 5,964 | 3,310 | 2,982 |
| 33 worst, with `direct` | | | Stopped unmerged. 114,000 waited at one gateway | 6,881, at a third of that attack |
| 33 dark, at twice the rate | | | 1,589 | 713 |
| 33 slow | | | 488 | |
| A gateway and 33 killed: the worst 10 s | | | 778 | |
| 25 dark and an 8 s partition: the slowest | 16,131 | | | 13,864 |

## A backlog that was not one

With 33 dark, one gateway had received 24 MB from a sibling on another continent. Siblings pass senders home only in a backlog, and a backlog was a queue that had not been
empty for 250 ms. With 100 validators a batch is nearly full at the usual rate, so each left a remainder, and the queue was seldom empty. With 16 validators, whose batches are smaller, the same code gave 311 ms.

- **Our first guess** was that bursts filled the window. We let it grow to twice what was measured, and never shrink without a backlog. Eleven of the gateway's tests failed, since a stalled validator was then buried.
- Counting any queue that fits the window as empty failed one test, by 22 ms.
- We kept the least change: what is left only because a batch was full is no backlog. Batches also [grew](../decisions/cheaper-gateways.md) that day, and we did not measure the two apart.

At twice the rate, the gateway in Europe fell behind while the others did not, as if its window were too tight for its round trip. A longer span for far gateways failed two tests that bound a light client's wait,
so we dropped it. The next run passed, with [cheaper validators](../decisions/cheap-validators.md), on other machines.

## Floods that three liars could not show

`3:worst` among ten validators did no harm. `33:worst` broke P5, because limits that are generous for one peer are multiplied by 33.

| Cause | How we knew | Change |
|---|---|---|
| In calm, any `f` peers could have up to ten cores | Each honest validator read 30 MB a second from its peers | An eighth of a core, and less credit |
| A gateway dropped looks that it had no room for, and so read them as fast as they came | Its sockets' threads were busy, and it held 2.7 GB | A link that sends what nobody asked for is not read |
| Peers had the gateways' wide receive window, and 4 MiB of room each | The harm went on for 20 s, and then ended by itself. Socket buffers of 8 MB were full | 256 KiB of each |

What is left is the attack's first nine seconds. Each liar still gets a few of the largest batches through to each of 99 peers before back-pressure stops it. Our machines' tunnels make every byte dear, and a liar
runs beside an honest validator. We have not tried capping a peer's frames at what an honest collector sends, nor charging peers for bytes as well as time.

## Reads

A read of a busy merchant always finds a crashed sender's lock, so it always waited for that lock to be overdue. Answering each query apart from its round would have helped the median, and not the p99, since
a fifth of reads are of such merchants. We did not build it. Instead:

- A lock that a stranger sent is overdue as soon as a read waits for it. The median fell from 1,589 to 1,180 ms.
- Rounds were spaced by how many were unanswered, which over a wide area is always several. Now mostly late ones count.
- A collector waited 120 ms for the farthest holders, who nearly always repeat what near ones have sent. It waits 40, and periods are 200 ms and not 250.

## A failure that was our script's

Twice, validators that had been killed did not catch up: at full size, and with 16 validators, where the checker reported P2 broken. We suspected the peers' smaller share. But one laggard's log showed
every link closing six seconds after it started, when it had fetched a million transfers. Our script stopped each machine as soon as that machine's own state had been taken.

## A deadlock

`scenarios/partition.toml`, on `fccea0f` and one eight-core machine, broke P5: six seconds after the partition healed, half of all payments stopped for good, and 40% were never confirmed. Over thirty more runs
did not repeat it, so we have only that run's timeline, and the code. Two gateways went on locking transfers that only validators ever finished, as if a validator that they needed no longer answered them.

A certificate [overtakes](../decisions/cheaper-gateways.md) batches that wait to be verified. A batch seemed to wait until a thread opened it, which is later than the thread takes it. So a certificate could go ahead of batches
that were then verified first, and had to wait for it. Those counted as verified work that the rules had yet to do, and a gateway with too much of that is held back, with its certificate.
A unit test shows that deadlock. Now a message counts only once it is in the rules' queue. That the run met this very deadlock is our inference. The runs at full size were of code that had it.
