# Haste in a short queue

> 2027-01-08, `86a1be91`. **Holds.** Its gain among 100 validators is modelled. The emulator shows none.

## The problem

[At full size](../runs/small-batches-at-full-size.md) p99 was 737 ms, where [the controller's model](one-flow-controller.md) gave 334. We summed those runs' traces. These are the slowest 1%, in mean ms.
The emulator had 5 of 16 validators dark, at 12,500 a second, on eight cores of a busy machine. Each column is one run, before this change.

| | Floor | Emulator | With 1% loss | 33 dark | 33 attacking |
|---|---|---|---|---|---|
| The round trip | 220 | 219 | 219 | 208 | 148 |
| The next batch, and the signature's check | 0 | 6 | 24 | 21 | 38 |
| The window, or a sibling | 0 | 1 | 1 | 18 | 58 |
| A busy sender's earlier run | 0 | 39 | 31 | **235** | **239** |
| A retry, as for money yet to arrive | About 40 | 54 | 51 | 52 | 181 |
| Further delay out and back | 0 | 3 | 4 | 55 | 139 |
| Waiting to verify, and verifying | About 1 | 45 | 46 | 93 | 79 |
| Waiting for the rules, and the rules | 0 | 5 | 10 | 55 | 110 |
| The log's sync | About 2 | 3 | 3 | 21 | 30 |
| Receipts | 0 | 2 | 3 | 12 | 12 |

The model's validators had no standing queue. On real machines the slowest of 67 always has one, and part of it is only its work on the batch. The controller took that for overload.
It nearly stopped repeats, so a tenth of payments took up to two round trips. And it spaced batches further apart, which made them larger, and so slower still.

## Each change

1. Receipts pay for as many repeats in a short queue as in none.
2. Outside a backlog, batches are half the standing queue apart, and not nearly all of it.
3. A late batch leaves the window no smaller than the receipts of the span before it left.

These are the model's p99 (`710664f8`, with pauses that now interrupt work), for one seed unless three are given.

| | Before | Only 1 | Only 2 | All | A validator's µs |
|---|---|---|---|---|---|
| 150,000 a second, calm | 363 | 364 | 363 | 364 | 16.1, as before |
| All pause for 25 ms, five times a second | 487, 504, 543 | 434 | 486 | **431, 433, 471** | 15.2 to 15.8 |
| Short of threads | 527 | 477 | 522 | 467 | 15.6 to 16.3 |
| 35,000 a second at each of eight gateways, with bursts of three times that | 518, 507, 485 | 464 | 515 | **461, 444, 407** | 13.2 to 13.4 |
| That, and three validators often stall for 100 ms | 616, 565, 541 | 584 | 616 | **565, 485, 466** | 12.9 to 13.2 |

The first seed's "all" had the first form of 3, below. Change 3 matters only for pauses of over 300 ms: with 400 ms, it cut the slowest 1%'s time in the queue from 195 to 133 ms by itself.
The controller never capped those gateways, before or after. In overload, goodput was 81,700 a second against 82,400. **Validators pay up to 4% more.**

**On the emulator the new code was slower in every run.** That seems to have been the machine's noise. p99 was 365, 438 and 410 before, and **447 and 492** after. With 1% loss it was 369 before, and **541 and 442** after.
In those slower runs the tail's time in the gateway's queue was no longer, and its time at validators, or on the way to them, was longer.
Later we ran `995ceb6b` in turn with and without this change, on eight cores of their own and with no loss. p99 was 447, 385, 352 and 414 with it, and 426, 361, 356 and 430 without.

A lone early run used to be repeated even in a backlog. To stop that took a fifth off certificates' bytes, in the model with one laggard.

## What failed

- **Shrinking the window only after a whole span of late batches** failed ten tests of overload. The first window is a guess, and must fall at once.
- **Keeping the best recent span** kept a count from a longer span, and gave a client of weight three 2.1 shares.
- **Handing over less to peers with no link** starved relays, which have a limit of their own.

## Outages

Part of the slow drain was [Z740](../bugs/Z740-buried-by-hand-overs.md). These ran on 16 cores of a machine whose load average was about 200, each with its own seed. We did not run the old controller again.
"After" is a draft, which also handed over less on links that were down, and still repeated early runs in a backlog. The first two runs of `partition` before it are of `d6b11fbc`, with its lab.

| | Limit | `partition`, before | After | `freeze`, before | After |
|---|---|---|---|---|---|
| Drained, thousands a second | | 40, 44, 43 | 50, 51, 45 | 46 | 50, 47 |
| Of capacity | At least 0.9 | **0.65, 0.74, 0.80** | **0.89, 0.87, 0.70** | **0.69** | 1.10, **0.73** |
| The slowest payment, s | At most 16 | **26.6,** 15.4, **18.3** | **16.8,** 15.4, **20.4** | **18.9** | 10.4, 13.6 |
| p99.99, s | | 15.6, 14.8, 13.0 | 10.4, 10.6, 11.5 | 11.3 | 9.8, 10.6 |
| A read's p99, s | | 34, 27, 32 | 21, 21, 20 | 21 | 15, 20 |

The measured capacity itself ranged from 46,000 to 66,000, and the one run that passed had the lowest. [J19](../bugs/J19-slow-drains.md) has what is left.

One surge of 2.6 times the capacity, for ten seconds, carried 27,600 a second. That is as much as in the seconds after it, and 89.7% of its best second. One before the change kept 85% of its best.

## Reads and abandoned transfers

We changed nothing for these outside a backlog. At 6,000 a second on the emulator, their p99 was 909 and 1,229 beside five attackers on 16 cores, and 1,032 and 1,245 with five dark on eight.
By reading, the slowest read waits for a crashed sender's payment, through seven trips of up to 110 ms and 140 ms of gathering. Each trip ends in some validator's queue, so noise counts many times.
