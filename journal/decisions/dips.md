# A dip is not an overload

> 2027-01-10, `e36350c8`. **Holds.** It amends [Overload](overload.md#overload) and [Pulses](pulses.md). Its gains among 100 validators are modelled.

## The problem

A gateway called it an overload once transfers had come a quarter faster than receipts for two seconds. A needed validator that is short of time does just that.
The queue was then thrown out, its wallets were told to stay away, and newer payments passed them when they came back. So [a backlog of 1.1 s cost 6.6](../bugs/Z5500-a-dip-is-treated-as-an-overload.md).

## How we measured

**The model** is [that of 100 validators](one-flow-controller.md), with 33 dark, twelve gateways' real rules and 150,000 a second, in virtual time. It now has the lab's own wallets, refusals, pulses, fair queues at validators, stolen time and cuts.
It has no gateway's processor, reads or finishing. Each figure is of one seed. It forges verified input, so it is only in the history, as `journal/queue-model.rs`: see "Keep the model that told a dip from an overload".

**Real runs** had eight cores of a shared Zen 5 with IFMA, and no LTO. Old and new took turns. "Before" is `fad04b55`, and "after" also has a few other changes of that hour.
Four validators, one dark, and four gateways in two regions carried 24,000 a second, while a thief took slices of one validator's only core.

## When to shed

| Option | Outcome |
|---|---|
| Never | Best for a dip. In a lasting overload no receipt is timely |
| Compare with the best second of ten, to begin and to end | The tester's trial. It ends an overload whenever one second was good, which is probably why it lost up to a third of the timely receipts |
| Once the queue's head has waited 2 s | Not built. A deep dip of 4 s is then thrown out just before capacity returns |
| Keep the stale in the pool, and serve the newest first | Not built. Nobody is told, and all are checked and held |
| **Begin by the best of five seconds, once the backlog has doubled. End by the latest second** | Chosen: [`shortfall.rs`](../../crates/gateway-rules/src/shortfall.rs) |

The doubling protects an outage's drain. What came before is kept anyway, so until then no refusal could make a receipt timely.

Two drafts failed. With the best of four and no slack, **noise began a shortfall before the dip did,** and 41,000 were refused as it ended. And to count only the excess over the best second was too slow for a true overload after an outage, which an older test caught.

| The model. p99; the slowest, in ms | Before | After | Refused |
|---|---|---|---|
| A validator at half speed loses 70% for 5 s | 8,036; 10,271 | 2,281; 3,479 | 222,000, and then none |
| One loses 90% for 4 s | 7,783; 10,247 | 3,049; 4,120 | 413,000, and then none |
| One at half speed loses 50% for 5 s | 592; 1,534 | Not run | None before |
| One at a third of its speed throughout | 396; 1,047 | Not run | None before |
| Three times the capacity: timely, of 49,000 a second | 47,000 | 46,200 | |
| 1.8 times, for 20 s: of 84,000 | 84,400 | 77,800 | |

| Real processes | Before | After |
|---|---|---|
| 90% stolen for 4 s: p99, ms | 7,144; 6,029; 6,292 | **3,506; 3,474; 3,113** |
| The slowest | 9,912; 9,938; 10,597 | **4,311; 4,374; 3,806** |
| Sent again | 77,000; 73,000; 70,000 | 2; 0; 0 |
| 85 and 86% throughout, about 1.7 times the capacity: timely, thousands a second | 14.7; 13.6 | 16.5; **13.6** |
| Settled, thousands a second | 13.5; 12.6 | 15.6; 13.8 |
| p99, s | 20.7; 23.6 | 18.6; 18.1 |
| 80% throughout, about the capacity: p99; the slowest, ms. One pair | 1,409; 9,417 | 958; 1,887 |

Timely receipts include those just after the load. Beside what settled, they fell by 3 and 9%. We did not find why more settled.

**What it costs.** A load that has risen is shed after 3 s, not 2. A network that has become slower is shed after about 9 s, and its receipts are late meanwhile: nothing tells it from a dip sooner.

## Whom to favour

Timely receipts and the oldest first exclude each other while the load is too great. So the oldest go first only where that can work.

- One that is let in again has its first turn, so what an overload leaves behind drains in order.
- One that has waited 15 s goes ahead of new transfers, while the whole excess is under 15 s of work. With an excess of 30%, P5 then holds for about 50 s, as it would with no shedding. That is what the model's last row pays for.
- Beyond that, nothing can keep P5 for everybody, and the new go first again. [Z3504](../bugs/Z3504-overload-makes-every-receipt-late.md) keeps that part.

## Copies

**A gateway now says that it is busy once a batch has queued for 200 ms.** It used to wait until its window was full, and until then invited copies that could only wait at the same validator.
The tester's trial also counted a usual wait of 100 ms. We left that out, since a starved gateway's wallets would then have no spare beside any slow validator. Only the pulse changes: to call it a backlog would stop repeats for a second after every hiccup.
In the model's deep dip, copies fell from about 25,000 to 12, together with the slack above. We did not run the starved gateway's scenario again.

**Wallets put off their copy while every gateway ails,** as they did while all are busy. Each that waited 5 s of an outage sent one: 690,000 in the model's cut, nearly all of which siblings then passed back.

    scenario scenarios/partition.toml --set load.rate=20000 --set load.seconds=20 --set network.wallets=1000000 --cores 2

| That change alone | Before | After |
|---|---|---|
| p99, ms | 9,830; 9,830; 10,224 | **8,782; 8,782; 9,175** |
| The slowest | 13,372; 12,921; 13,972 | **10,087; 10,265; 11,337** |
| Sent again, thousands | 108; 109; 111 | 30; 25; 33 |
| Drained, thousands a second | 41; 42; 34 | **38; 38;** 43 |

The drain was slower in two pairs. That may be noise. Or copies had a window of their own, as another client's, on which half of the validators worked during the cut. That is a gain only where validators share cores.
A wallet whose own gateway hangs through an outage can now reach a busy one up to 10 s later.

## What gained too little

[The patch](dips-trials.patch) has these, as switches over the flow controller. All are the model's.

| Trial | p99 without; with, in ms | Why it was left |
|---|---|---|
| Restore the window at the first batch that meets no queue | 2,863; 2,856, in the deep dip | It is back within two round trips anyway. The far gateways' were at 8,000 after 0.2 s, and at 16,000 after 0.6 |
| Batches at most 100 ms apart in a standing queue | 1,536; 1,567, in a dip | No gain |
| Repeat again as soon as the queue is empty, and forget a standing queue sooner | 1,536; 1,552 | No gain |
| Twice the repeats, up to 50 ms between batches | 370; 366, in calm | Busy senders' p99 falls from 419 to 387. But it adds a tenth to what is batched, just when a validator is slow |
| Batches half as far apart as the quorum's wait | 370; 358 | The wait for a batch falls from 15 ms to 9, for 30% more of validators' time. Their spare time is what shortens a dip |

**That far gateways' windows were the cause of [Z5502](../bugs/Z5502-far-gateways-wait-longest.md) was a wrong guess,** for a steady dip. With no shedding, their p99 is within 360 ms of the near ones', though 220 ms further from the slow validator. Near capacity, in that one pair, it was 1,049 against 447.

## At full size

These are one run each of `2e467ad2`, in which wallets still copied in an outage. Half of one validator stolen for 5 s gave a p99 of 488 ms, and nobody was refused.
After a region's cut of 8 s, the network was normal in 9 to 12 s, and wallets had sent 941,000 copies. The slowest rules' thread held the drain to 370,000 a second.

## What stands in the way

- **Two seconds in a dip.** Money that is spent on arrival waits for its funding, and then for a round of its own. In a dip whose other payments took at most 1.9 s, those took 2.9.
- **A drain at 0.9 of capacity.** In `partition`, sampled four times a second, the first resent batch reached a validator 0.25 to 0.5 s after the healing, and receipts began after 0.6 to 0.75 s. That is a new link and a vote, over 220 ms.
  Validators were then the limit at once. To lose 0.7 s and keep 0.9 takes a drain of 7 s, and a machine that carries four times the load has one of under 3 s. Links that outlasted the cut would still lose a round trip.
- **`freeze`** did not drain at all on `fad04b55`: see [Z7091](../bugs/Z7091-two-pauses-beside-f-dark.md). With one validator paused, its first second brought 72,000 receipts, and the next 121,000.
- **`split`** was not run. A model of it, with impatient wallets near capacity, had 53,000 refusals before and none after, and its slowest took 13.9 and 13.5 s. So it did not show the real run's 34.6.

Two more runs of `partition` with the change were sampled, while the machine was short of memory. In one the emulator ran 3.6 s late, and the slowest took 25.8 s. In the other it took 15.9. We lost one pair of overloads to a thief so greedy that it ran out of time.
