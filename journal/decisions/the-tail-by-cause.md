# The tail, by cause

> 2027-01-08, `2bd59218`. **Holds.** That commit is "before". The gain among 100 validators is modelled. On the emulator, p99 moved by no more than the noise.

## The problem

With 33 dark, [the best run at full size](../runs/a-machine-for-each-validator.md#what-holds-the-tail) had a p99 of 369 ms. The aim is 350.
Retries took 62 ms of its slowest 1%, so we set out to remove them. **That was a wrong guess.** A mean of the slowest 1% is ruled by its few slowest, and p99 by those at its edge.

These are that run's gateways' traces, by each payment's traced time, in mean ms.

| | Floor | 262 to 294 | 295 to 327 | **328 to 360, which holds p99** | 360 to 393 | 524 to 590 |
|---|---|---|---|---|---|---|
| Share of payments | | 31% | 6.0% | 1.07% | 0.25% | 0.04% |
| The round trip | 220 | 217 | 215 | 212 | 205 | 211 |
| The next batch | 12.5 | 18 | 13 | 9 | 9 | 0 |
| A missed batch: the check, or the window | 0 | 3 | 13 | **14** | 7 | 0 |
| A busy sender's earlier run | 0 | 1 | 8 | **19** | 23 | 0 |
| A retry | The money's way | 0 | 1 | 4 | 21 | 310 |
| Further delay on the way out | About 2 | 13 | 25 | **43** | 62 | 12 |
| The validator | About 5 | 10 | 14 | 17 | 19 | 9 |
| Further delay on the way back | 0 | 9 | 12 | 18 | 24 | 11 |
| Making receipts | About 1 | 3 | 4 | 5 | 4 | 3 |

- **Retries fill only the slowest 0.2%.** Most of that is a floor: 1.5% of the load spends money within a second of when that was due, and must wait for its certificate. About 0.05% waited longer than that explains.
- **Compact names** missed in no batch.
- **The gateways' machines hold most of the rest.** Each lost 10% of its time, and the load's own lag had a p99 of 12 to 16 ms in every second. On one, the threads that serve clients ran for 15% of a core and waited 36% for one.
  We take that for the way back, and for the 20 to 33 ms outside the trace. On the quiet emulator those are 2 and 9.

## Each change

1. **The farthest validators are sent a request first.** A batch's 67 copies are 2.6 MB, and share one link. They went in order of id, so Europe's gateways served Asia last.
2. **A large committee that keeps up takes twice as many repeats.** A far gateway's busy senders needed about 310 for each batch, and its receipts paid for 220.
3. **Signatures are checked halfway to the batch,** and again halfway through what is left. One check just in time cost its whole group a batch when it was late. This removes the estimate of a check's time, and its constant.

These are p99 in [the model](one-flow-controller.md) of 100 validators, with 100 bytes a transfer on links of 250 MB/s, or 330 beside liars. Each row is one seed. It has no checks at gateways.

| | Before | Only 1 | Only 2 | Both | Batched for each confirmed | A validator's µs |
|---|---|---|---|---|---|---|
| 33 dark | 315 | 313 | 310 | 310 | 1.54 to 1.71 | 16.2 to 16.4 |
| And longer pauses | 344 | 337 | 340 | 331 | 1.51 to 1.70 | 16.1 to 16.4 |
| 33 lying | 301 | 290 | 293 | 281 | 1.52 to 1.67 | 16.5 to 16.7 |
| Half of all payments from busy senders | 658 | 579 | 544 | 501 | 1.55 to 2.13 | 16.2 to 17.0 |
| Overloaded | 9,333 | 9,177 | 8,608 | 8,628 | 1.06, as before | 13.2, as before |

**Change 2 should lengthen validators' logs by about a tenth** at the everyday load. It has not run with real processes, since it begins at 49 validators.

The emulator had 16 validators, and 25,000 a second through two gateways, for 10 s on 32 cores. Builds took turns, on the seeds 47111 to 47133. Other tenants disturbed each row's first runs.

| p99 | Before | Only 3 | 1 and 3 |
|---|---|---|---|
| 5 dark | 729, 377, 381 | | 418, **381**, 377 |
| 5 of the worst | 770, 381, 365 | | 512, 373, **369** |
| 5 dark, and gateways' links of 350 Mbit/s | 463, 397, 397 | 463, **410**, 397 | 426, **406**, 385 |
| There, the mean way out | 11.4, 8.2, 7.7 | 9.9, 8.6, 7.8 | 8.2, 7.3, 6.0 |
| There, the mean time in the queue | 28.8, 24.6, 23.4 | **29.1, 26.2, 25.1** | 27.9, **26.1**, 23.3 |
| 10,000 a second and 120 Mbit/s, on eight cores of a busy machine | 356, 365, 340 | 336, **393, 393** | 340, 356, 320 |
| There, the mean way out | 5.8, 6.2, 5.6 | 5.2, 5.5, 5.4 | 4.0, 3.9, 3.4 |
| There, the mean time in the queue | 12.3, 12.7, 11.8 | 11.0, 11.7, 11.6 | 11.7, 11.6, 11.5 |

**Change 3 gained under a millisecond at the lower rate, and lost about one at the higher.** We think that it loses where checks take much of a core. At full size they took 9% of one, so we kept it, as the simpler rule.

## What is left

- **Among 16 validators, busy senders hold the tail:** 60 to 120 ms of the slowest 1% at 25,000 a second. More repeats in small committees would exceed `partition`'s limit of 1.25 batched for each confirmed.
- **Batches 17 ms apart** took 11 to 13 ms off the model's p99, for a tenth more of validators' time. We did not take it: it adds half to the packets on gateways' machines, which the model does not charge for.
- **We tried nothing for retries, or for TCP.** A spend may overtake another gateway's certificate at a far validator alone, and then loses a round trip.
- In many of the emulator's runs, the way back took 25 to 75 ms of the slowest 1%, before and after. We did not find why.
