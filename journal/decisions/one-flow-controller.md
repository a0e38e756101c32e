# One flow controller, and the tail in the gateway's queue

> 2027-01-08, `182fbc00`. **Holds.** Its gain among 100 validators is modelled, and has yet to be measured.

## The problem

With 33 of 100 validators dark, at 150,000 a second, p99 was 479 ms. The slowest 1% spent 234 of their 529 ms in the gateway's queue.

We ran twelve gateways' real rules in virtual time, with the lab's mix of traffic and simple costs in place of validators (`710664f8`). Its costs were fitted to that run. It gave a p99 of 442, with 250 of 518 ms in the queue, so it is about 35 ms too hopeful.
Of those 250 ms, **135 were busy senders waiting for an earlier run, and 115 were money spent on arrival.** None were the window or siblings. The trace now counts these causes.

## Each change

These are the model's, of one seed and ten seconds, in ms.

| | p50 | p99 | p99.9 | Batched for each confirmed |
|---|---|---|---|---|
| Before | 290 | 442 | 641 | 1.12 |
| Only batches 25 ms apart, and not 80 | 251 | 376 | 541 | 1.17 |
| Only repeats and early retries | 292 | 419 | 539 | 1.21 |
| All, with a repeat for each receipt | 252 | 329 | 429 | 1.68 |
| … without early retries | 252 | 332 | 545 | 1.67 |
| … with seven for each ten, **about as shipped** | 251 | **334** | 430 | 1.52 |
| … with one for each two | 251 | 337 | 436 | 1.49 |
| … with one for each four | 252 | 359 | 452 | 1.32 |
| … with none | 254 | 503 | 566 | 1.00 |

| The slowest 1% | Before | After | Floor |
|---|---|---|---|
| The next batch | 0 | 4 | 0 |
| An earlier run | 135 | 37 | 0 |
| Money that had yet to arrive | 115 | 40 | Most of the 40 |
| From the batch to its receipts | 268 | 281 | 220 |

At a million a second through 30 gateways, an early version's p99 was 512 against 624. The old rules took any queue that was never empty for a backlog, and passed 19% of payments to siblings. The new ones time the wait, and passed none.
Offered over three times the capacity, goodput was 113,700 a second against 114,400.

## With real processes

`182fbc00` ran against its parent on the emulator, with 5 of 16 validators dark, at 12,500 a second. Batches were already about 18 ms apart there, so the gain is within the noise.

| | Before | After |
|---|---|---|
| p99 | 344, 340, 344 | 340, 320, and 356 in an overloaded run |
| The slowest 1% in the queue | 105, 103, 113 | 61, 64, 89 |
| p99.99 | 512, 512, 520 | **623, 598, 688** |
| Bytes for a transfer on a link | 193 | **261 to 273** |
| A validator's disk, MiB | 37 | **53 to 56** |

Beside five of the worst validators, one run each on a busy machine gave 356 before and **402** after. With 100 validators one machine was overloaded either way, and the new code was slower in four pairs of five.

Three changes followed. None has been measured with real processes.

- **An early transfer's repeats could stop just short of its money,** which would cost a third round trip. We take that for the worse p99.99. A lone one now goes whatever the budget.
- **One repeat for each receipt broke `partition`,** with 1.33 batched for each confirmed against a limit of 1.25. That run, on a busy machine, also missed the other two limits. Repeats are now a part of what a batch costs anyway: by arithmetic, 1.23 there.
- **Signatures were checked only just before a batch was due,** however far off that was. They now wait 25 ms at most.

## What failed

- **A standing queue that fell at once** let small batches flood busy validators again: 1.6 s. It now falls by a quarter each time.
- **Timing the queue by the receipts** let near liars feign one, by voting just ahead of far honest validators. So each validator is timed, and the quorum's least is taken.
- **Batches up to 300 ms apart in any committee** gave a client of weight three only 2.3 shares.
- **Deleting the rules for stuck runs.** Each deletion failed tests, of 25 that we ran, so all stay:

| Without | Failed |
|---|---|
| Excused places; or their limit by receipts | 2; 1 |
| Stragglers' extra places | 3 |
| Retrying few stragglers early; or holding many back | 4; 6 |

The gateway's constants fell only from 149 to 137. [J19](../bugs/J19-slow-drains.md) stays open: no vote can come in the first 160 ms of the one second that it judges.
