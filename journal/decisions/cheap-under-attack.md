# What an attack costs an honest validator

> 2027-01-10, `fad04b55`. **Holds.** Only the first change has a gain that one machine could show.

## The problem
At full size, with 33 `worst` validators and 6,000 hostile senders a second, payments' p99 was 1.4 s. A validator took 261% of a core, against 164% beside 33 dark, and its verifying threads 146% against 92%.
Every quorum needs every honest validator, so whichever is short of time sets the tail.

All runs below had no LTO, and eight cores of a shared Zen 5 with IFMA. Old and new took turns. Only the last table is of a committee of 100.

## Who got the time
We counted processor time by class and kind of message. The first column is validator 0 of command A, below. The second is an unslowed validator among 22, at 8,000 a second, after the first change. Each is one run.

| % of a core, to verify | Among 7, before | Among 22, after |
|---|---|---|
| Gateways' batches and certificates | 7.1 | 3.9 |
| Strangers' batches | 2.1, and 3.9 at an unslowed peer | 0.8 |
| Liars' batches and hand-overs | 0.4 | 1.9 |
| Collectors' batches, certificates, votes and hand-overs | 0.3 | 1.2 |

Strangers may have a quarter of a thread, and took it wherever they could: among four, they were 20 of 33 points. So by argument, the 54 extra points at full size are about 25 for strangers, 12 for liars and 10 for finishing. Repeats and fetches were small.

## 1. Refuse a barred stranger at its socket
[Z5504](../bugs/Z5504-a-strangers-batch-is-checked-and-refused.md) has the runs. By itself, it took a validator from 44 µs a payment to 24 to 28, and its verifying threads from 33% of a core to 13%.

- **A timed copy of the refusal** in the verifying threads was the first trial. It is a second decision, and still queues each batch.
- **A share for the whole thread of strangers** was not built. It also carries handshakes, so a flood of those would starve an honest caller. Only refusals have the share.
- We guessed that reading every 25 ms would make the socket nearly free. It went from 18 µs a batch to 12. Each packet still wakes the thread, we think.

## 2. Send last to those whose votes make no receipts
[Z7360](../bugs/Z7360-liars-are-sent-a-batch-first.md). At full size, sending took 26 ms under attack, and 12 to 19 beside 33 dark. **Its gain is argued, and not measured:** loopback has no link to share.

## 3. Finishing has a share
While gateways' messages have lately waited 40 ms, a validator lets other holders go first for a second, and takes 64 transfers at most from a batch that it is handed. It hands over, and issues, one transfer for each 50 that it settles, or 64 a period if that is more.

Command A takes 94% of the core of validator 0's rules' thread, in slices of 10 to 30 ms. Liars and the lab had cores of their own. It was one build with a switch, in which the second came on top of the queue's delay. As shipped, it includes that.

    lantern-lab bench --validators 7 --faulty 2:worst --abuse direct --wallets 1000000 --rate 30000 --seconds 9 --reads 100 --crash-rate 0.01

| Three seeds. p99 in ms | Before | After |
|---|---|---|
| **94% stolen:** holding and collecting, % of that thread | 14.9; 13.4; 23.9 | **11.8; 7.2; 10.4** |
| Payments | 303; 1,720; 524 | 1,475; 942; 705 |
| Reads | 3,113; 4,391; 2,458 | 5,505; 3,899; 4,260 |
| Abandoned transfers, whose senders share the barred address | 9,699; 8,651; 9,699 | 8,520; 9,699; 6,357 |
| **90% stolen, with `direct-apart`:** holding and collecting | 12.2; 15.1; 14.6 | 10.2; 17.9; 17.2 |
| Payments | 406; 234; 295 | 146; 211; 221 |
| Reads | 1,180; 1,507; 1,638 | 1,024; 2,015; 1,573 |
| Abandoned transfers | 4,096; 2,753; 1,851 | 1,638; 3,441; 2,392 |

**The share holds where the thread is full. No gain in p99 is shown, and reads may be slower there.** The same work varied by a third from run to run, which is more than finishing takes. At 90% the thread has time to spare, and the share seldom applies, we think.

A first version had no head start, and took up to the whole share from each batch. At 35,000 to 40,000 a second it had 11.7, 12.2 and 6.1% against 15.2, 15.2 and 5.9. Its payments' p99 was worse in six pairs of seven. Those were two builds, each with its own lab, and we found no cause.

We had expected a third of the thread. But a starved validator ticks only once or twice a second, which had limited its finishing already. Among 100, by arithmetic, a holder's usual work is 0.2% of a core. So the share is for floods, as when a stall makes every lock overdue, and 66 holders hand 2,048 each to one collector.

- **To pass its turn altogether** was not built. A validator cannot tell that it alone is slow, and if all passed, nothing would be finished.
- **The cost:** if every holder has a backlog, a flood is finished at 3,000 a second beside the full load, and not at up to 20,000.

## At full size, with only the first change
`2e467ad2` had that, and other work on speed. In one run under attack, payments' p99 was 786 ms, and reads' was 7.9 s, against 4 to 4.8 in 0.3.0. These are the median validator's `work_seconds_total` over 20 s. They count time off the core too.

| % of one thread | 33 dark | Under attack |
|---|---|---|
| Verifying for gateways; peers; strangers | 93; 5; 2 | 108; 20; 8 |
| Lookups for peers | 0 | 18 |
| The rules for gateways; peers; strangers | 17; 3; 1 | 21; 10; 3 |
| The rules' own work, mostly ticks | 10 | 16 |

So peers now take more than we had argued, and strangers little. Ticks may have a sixth of the thread, and have it. Each step of a read waits for a tick, so that may be why reads are slow. It is a lead only.

## What still stands in the way
- **Liars get an eighth of a core** until gateways wait 40 ms, and then a sixteenth of what those get. To refuse the lab's long batches or its scans would only beat this liar, since the same time can be taken with honest-looking requests.
- **Relayed fetches take 8 MB/s at each gateway.** A liar cannot be told from a validator that is cut off, and a smaller ration would keep that one waiting for longer than a payment may. Those threads give way.
- **Liars' partial votes** make a second certificate, for a quarter of the time. The first must go ahead of its receipts.
- Gateways already get 12/17 of each full queue. We found nothing that goes ahead of them but ticks.
