# Appeals

> 2027-01-01, `59932ec`. **Superseded.** Appeals were deleted, with the other rules for overload, by [one queue](one-queue.md).

## The problem
A quorum has voted, one of them refused some runs, and one validator is silent. If the refuser is honest and the silent one is dark, the runs
must be tried again soon. If the refuser lies and the silent one has stalled, a new batch only lengthens its queue. The gateway cannot tell which,
and it always retried. A liar that refused every fourth run so [added a fifth to a stall's work](../replaced-tests.md), and hid the stall.

## The rule
Where it would have retried, the gateway sends the same batch to the refusers alone, and goes on waiting for the silent. A second vote replaces
the first only if it covers all that the first did, since receipts are already out. Four runs under appeal make a batch count as waiting.

A refuser checks the whole batch again, and with `f` dark every honest validator is needed. So the appeal is narrow:
- The silent one must have voted in the last 4 s, and must still be expected soon. Beside validators that stay dark or slow, nothing changes.
- The runs must be a sixteenth of the batch, in runs and in transfers. Less is retried as before, which bounds what liars can add.
- Each of a run's refusers must itself have refused a sixteenth of the runs. At first only the transfers were counted, for all refusers together,
  and [that made work for honest validators](../incidents/hostile-review.md#a-reading-of-appeals).
- Each round waits for the batch's age to double, and it all ends at 4.5 s.

## What it gives, in virtual time
| Beside a liar that refuses | Batched again, before | Now | Sent to the liar again | p99 after the stall, before | Now |
|---|---|---|---|---|---|
| Half at random | 51 | 0 | 442 | 236 ms | 236 ms |
| Every fourth run | 3,716 | 0 | 4,743 | 1,110 ms | 236 ms |

## What it costs
A validator has just gone dark, and an honest one says "not yet" until it hears of a credit. This is the time to the receipt in ms, before and now:

| It hears after | 30 | 120 | 300 | 600 | 800 | 1,000 | 1,600 |
|---|---|---|---|---|---|---|---|
| Round trip 220 ms | 220, 220 | 580, 570 | 580, 570 | 1,020, 930 | 1,020, 930 | 1,571, 1,651 | 2,261, 2,021 |
| Round trip 20 ms | 80, 70 | 145, 250 | 335, 490 | 626, 971 | 831, 971 | 1,086, 1,931 | 1,806, 1,931 |

So on a short link a long "not yet" can take nearly twice as long, until the silent one counts as dark. That is 2 s, or 4 s if batches are late.
An honest validator that may no longer vote for a settled transfer gives a second vote that is worse. That is dropped, and the run waits as long.

Ten real validators on one noisy machine took 15,000 a second for 15 s, twice before and twice after, with three dark and with three lying. Every
promise that was exercised held. The median was 14 to 18 ms throughout, and p99 was 35 to 225 ms before and 33 to 219 after. A transfer cost a validator
19.6 to 22.1 µs before and 20.5 to 21.8 after. Those runs had no stall, so the gain is shown only in virtual time.

## Other ways
- **Three rounds, at least 250 ms apart.** Tried first, to spare honest refusers. On the short link, 145 ms became 340, and 831 became 2,041.
- **Only wait.** Not tried. Liars could then delay every honest "not yet" by seconds, by falling silent.
- **Ask the refuser about a small new batch.** Not tried. It is cheap, but a liar accepts that one and refuses the next.
- **Distrust whoever is often overruled.** Not tried. A liar need only behave until the stall.
