# A starved gateway

> 2027-01-10, `de08809d`. **Holds.** It amends [Pulses](pulses.md) and [Overload](overload.md#siblings). Nothing here has run at full size.

## The problem

[Twice at full size](../runs/where-the-time-goes.md), one gateway's machine lost 38 to 50% of its processor. Its region's p99 was 9 to 20 s, while the other gateways had room.
Its batches took 600 ms to get out, so its window shrank. It still answered its pulse, as *busy*, and a busy gateway keeps its place in a wallet's order.

Two set-ups show that on one machine. Both have 16 validators, five of them dark, in four regions, and four sibling gateways in Europe.

    A: scenario scenarios/starved-gateway.toml --set load.sdk_wallets=40      # it lacks processor time, and the queue is before the signature check
    B: bench --wan --validators 16 --faulty 5:dark --gateways 4 --gateway-regions europe --wallets 400000 --rate 12000 --seconds 20 \
         --sdk-wallets 40 --crash-rate 0.01 --patience 60 --bottleneck gateway-0:18:300 --seed 6      # its link is full, as at full size

**We expected the SDKs to be at fault. That was a wrong guess.** In the first run of A the load's streams waited up to 12.7 s, and the real SDK's payers beside them 1.16 s.

| Who | Why it did not move the work |
|---|---|
| The lab's streams | They ran the SDKs' `Route`, but never asked it for a [spare](../bugs/U43-a-gateway-sits-on-transfers.md). So a copy left after 5 s, and each receipt of a busy sender began those 5 s again. **The full-size figures were of wallets that nobody ships** |
| The SDKs | They did move, but only after 0.8 s, although the pulse had said "busy" at 0.2 s |
| Siblings | One's backlog counted as everyone's. So all stopped repeating busy senders' runs, and announced every transfer. Beside a validator with 50 ms of queue, they also passed a copy back to the starved one, for 1 to 2 s |
| The gateway | It checked the signatures of transfers that had been withdrawn |

## The options

| Option | Verdict |
|---|---|
| A slow gateway passes its queue to siblings | Not built. It would serve old wallets too. But in A the wait is before the check, where nothing can be passed, and it does nothing between operators |
| Put a busy gateway behind the ready ones | Not built. It is the quickest, but two devices with one key would begin at different gateways whenever only one has heard "busy". A slow gateway's batch is on its way for long enough to split the votes |
| Copy at once, if the gateway is known to be busy | Not built. The device that knows would overtake the other at the spare |
| **Look for a spare after 0.4 s, if the gateway is busy** | Chosen. Both devices meet at the first gateway, and come to the spare in the same order. The spare must still say afresh that it has no backlog, so nobody moves when all are busy |
| **A backlog is shared only if most siblings have one** | Chosen. With two gateways nothing changes, since neither can tell |

The lab's senders share their pulses, so each waits 100 ms for the next one, where an SDK asks at once. They are never quicker than an SDK beside a near spare.

The first draft of the siblings' rule never took back what it had passed, once its own backlog had ended. An older test caught that.

## The figures

These are all our runs at these settings, on 12 cores of a Zen 5 whose load average was about 100. They were not alternated. Times are in ms, and each row adds to the one above.
The first row was built with LTO. **The last had no raised priority, and shared its cores with builds and tests,** so it is no controlled pair with the others.

| | A: p99; the slowest | A: the SDK's p99 | B: p99; the slowest | Batched for each, in A; B |
|---|---|---|---|---|
| Before | 5,374; 12,748 | 1,130 | 4,063; 6,303 | 1.20; 1.33 |
| The lab looks for spares | 1,229; 3,805 | 1,130 | 1,196; 2,605 | 1.18; 1.22 |
| Siblings' backlogs, and withdrawals | 1,229; 1,953 | 1,130 | 1,196; 1,623 | 1.36; 1.84 |
| A spare after 0.4 s | **3,146; 7,230,** and 1,262; 2,909 | 1,360, and 1,130 | 926; 2,172, and 926; 1,775 | 1.27, 1.24; 1.71, 1.71 |

- **Most of the gain is the lab's, and no user feels that.** The product's two middle changes took a third to a half off the slowest payment. We did not time them apart. More is batched because siblings go on repeating runs.
- The earlier spare took 270 ms off B's p99, and **nothing off A's.** We take it that a gateway which is so short of processor does not always say that it is busy.
- **One run missed the target of 6 s,** on those shared cores. The aim of a second is met only in B.
- A tap still takes 1.4 s in B. It reads first, and a read stays with a busy gateway for 0.8 s.

## The everyday tail

**Each transfer is batched 1.34 times because busy senders repeat their runs,** [by design](one-flow-controller.md). A tenth of the load is theirs, and a repeat saves it a round trip. We changed nothing.
These are traces of 10,000 a second among 16, on the emulator. A repeat is sent by reference, and its signature is not checked again.

| | Batched for each | Bytes on a link for each | p99, ms |
|---|---|---|---|
| No busy senders | 1.006 | 116.3 | 291 |
| Eight send a tenth | 1.718 | 117.8 | 303 |

**The next batch costs 24 ms because batches are about 45 ms apart,** where the gateways' shares allow 18. They are as far apart as the quorum's usual wait, which is the last vote's time less its link's least delay: 231 less 186.
But only 5 ms of that is validators' queues, and 33 is on the ways out and back. Batches 22 ms apart should save 12 ms, and double the batches on links that already take 61% of a core.
One machine cannot weigh that, so it stays. **The run to make** sets `batch_interval_ms = 22` at every other gateway, and compares their traces.

**We did not find the load's own 24 ms.** It sends late by only 1 ms at the median and 14 at p99, so the rest is its two hops and the check of each bundle. Its profile among 100 validators on one machine is flat, with nothing over 6%.

## Drains

`freeze` lost most of its first second because a thawed validator's first questions went down links that its peers had closed, and it asked again only after 500 ms.
It now asks again after as long as has passed since the pause, from 10 ms.

| One run each | The first second's receipts | The first receipts, ms after the fault | Drained a second | Capacity | Of capacity |
|---|---|---|---|---|---|
| `freeze`, before, on 24 cores | 35,000 | | 94,000 | 143,000 | **0.66** |
| After, cut to 19 s, on 12 cores | 76,000; 118,000 | 350; 100 | 106,000; 110,000 | Not measured | |
| After, unchanged, on 12 cores with no raised priority | 19,000 | | 40,000 | 49,000 | **0.81** |
| `partition`, after, cut to 19 s | 42,000 | 350 | 98,000 | Not measured | |

**So no scenario has passed, and [J19](../bugs/J19-slow-drains.md) stays open.** In the third row the load itself fell 1.8 s behind. Its search for spares adds to its work in an outage, and we did not time that. `split` needs the whole machine, and was not run.

On a machine that carries 140,000 a second, the backlog lasts for two seconds, so a drain may lose only 0.2 s. `partition` then cannot pass by speed alone: a handshake and a vote take two round trips of 160 to 220 ms.
