# Z701: After an overload, some honest payments were never confirmed

> 2027-01-08, `9decd14b`. **Open.** `f9f661e3` mended a likely cause, in the lab. No unconfirmed payment was reproduced, and the runs on many machines have not been repeated.

## How it showed

In [runs 1 and 3](../runs/the-peak.md#every-run), seven validators with two dark were offered 600,000 transfers a second, and settled 421,500 and 544,900. Both broke P5 and P6. The lab waits for 30 s after its load.

| | Run 1 | Run 3 |
|---|---|---|
| Honest payments never confirmed | 209 of 23,759,600 | 16 of 17,820,793 |
| Transfers that each final ledger lacked | 23,818 | 15,596 |

No confirmed transfer was lost. No later build has been offered as much.

## The cause

The lab polled a validator for every crashed transfer that had yet to settle, however many polls were unanswered. And each refused batch of crashing senders was tried again by itself, up to ten times a second.
All of that shares one connection to each validator, which gives strangers little time while it is busy. Once that queue passed a second, validators shed the batches in it. Once it passed three, the lab threw away the answers.

So we infer that many crashed transfers had reached no validator. The lab's sender does not send one again when it returns, as a real wallet would. Its next payment therefore waited.

## The fix

A load keeps at most 128 polls unanswered at a validator, and one task tries all its refused transfers together.

We offered seven validators on two cores 60,000 a second for 15 s, with `--wan`. A tenth of senders crashed, which is as many a second as on many machines. This is one run each, and "after" has [Z860's fix](Z860-hand-overs-waited-for-a-link.md) too.

| | Before | After |
|---|---|---|
| Crashed transfers seen to settle | 23,021 of 89,677 | All, the slowest in 33 s |
| Payments' p99.99; the slowest, s | 22.0; 29.0 | 7.1; 9.7 |
| A read's p99, s | 2.9 | **7.3** |

So the trickle was reproduced, though no payment went unconfirmed.

## What it cost

More crashed transfers reach validators in an overload, and reads wait for those. At a slow or far validator polls are rarer, so `settle_ms` may err further on the slow side.

## Tests

`the_polls_of_a_backlog_build_no_queue_at_a_validator` and `one_task_at_a_time_tries_all_that_was_refused`, in `crates/lab/src/load`.

**What is left.** Two overloads of seven validators left 209 and 16 honest payments unconfirmed 30 s later, and thousands of abandoned transfers unsettled. That breaks P5 and P6. No money was lost. A likely cause in the lab has since been mended, but those runs have not been repeated.

**What a user can do.** Keep the load under capacity. Send such a transfer again.
