# Z701: After an overload, some honest payments were never confirmed

> 2027-01-08, `9decd14b`. **Open.**

## How it showed

In [runs 1 and 3](../runs/the-peak.md#every-run), seven validators with two dark were offered 600,000 transfers a second, and settled 421,500 and 544,900. Both broke P5 and P6. The lab waits for 30 s after its load.

| | Run 1 | Run 3 |
|---|---|---|
| Honest payments never confirmed | 209 of 23,759,600 | 16 of 17,820,793 |
| Transfers that each final ledger lacked | 23,818 | 15,596 |

No confirmed transfer was lost. No later build has been offered as much.

## The cause

It is not known. One shard of run 3 had cleared all but 270 payments two seconds after the load. Its last hundred came at a few a second, until the lab stopped. So they may be very slow, and not stuck.

Validators' room for strangers was full, and the lab's crashing senders and its probes are strangers. We take the missing transfers for ones that no validator ever locked, and the unconfirmed payments for those that had to follow them.
If so, part of the fault is the lab's. Neither guess is shown.

## The fix

There is none.

## What it cost

Nothing was changed.

## Tests

**It has no test.** It showed in `scripts/many-machines` with `--set-up peak --validators 7 --rate 600000`, and twelve gateways.
