# Attacking the last changes

> 2027-01-02, `a3f10fb`. **Holds.**

Two rounds of attack came just before the release. The first found six holes, and whoever found them mended them. That account is written from their commits and tests, since
no notes were kept. The second was by a reviewing model that had written none of it, and was aimed at those mends and the other late changes. It found five more. Neither round spent
twice, lost a confirmed payment or made a read stale.

## The first round

| Attack | What happened | The mend | Commit |
|---|---|---|---|
| Flood a gateway with questions about accounts, while a validator stalls | The gateway remembered only 8,192 questions. It took the honest validator's other answers for unasked, and read its link at 100 KB a second | Questions have no cap, and lapse after 30 to 60 s | `46def77` |
| Keep busy the one thread on which overspent links take turns | An honest link that had overspent for a moment waited behind every Byzantine one | A link waits only until its allowance is back, and is charged processor time | `46def77` |
| Date a batch long ago | A late payment's receipt said that it was on time | A batch over a minute old gets no vote | `c771ea1` |
| Sign three transfers for a slot, and wait for any recovery | Most reads of every account said "undecided" for good | Any quorum of barriers will do, so a gateway holds back the doubtful ones, and waits up to 200 ms for others | `d886939` |
| Withdraw with a reference that is another payout's id | After a restore, the books cancelled that payout | Ids have a prefix that no chosen reference may have | `394be71` |
| Abandon payments to your own account faster than they are finished, and read it | One barrier serves a whole batch of reads, so every read at that gateway stalled | Validators say which queries they wait for, and the gateway asks for the others apart. Those then took 1.8 s, and 2.9 s at the p99 | `3999172` |
| Show each validator different runs, and abandon them | Collectors' batches grew to eight times what peers allow each other. Honest validators waited behind their own debts, and unrelated reads stopped | The cap counts transfers, not senders | `5cb9da2` |

The first two rows are one hole: a defence against Byzantine validators that held up an honest one. `46def77` also passes a transfer to a sibling again if an open link dropped it.

## The second round

Each has a test that failed before its mend.

| What was wrong | Since | The mend | Test |
|---|---|---|---|
| **One Byzantine validator and one sender could stop all reads at a gateway, for ever.** One honest validator waits for an account. The liar withholds its barrier, and says that it waits for nothing. So the slow query was released into a new read, which was as slow, and released it again. Each such read put off the next new one, even after the attacker's callers had gone | `3999172` | A query is released only while its reader waits, and released queries have a pace of their own | `queries_that_are_released_too_soon…` |
| A stranger could leave 33 MB in the kernel, on each of 256 connections. The listening socket had stopped fixing a size, so the kernel tuned it | `0739204` | 1 MB | `a_stranger_that_has_sent_much…` |
| A validator whose disk budget was spent refused every batch, and its `/ready` said "voting" | Long before | It says "full" | `near_the_budget_it_stops_voting…` |
| Gateways counted such a validator as voting. So their `/ready` could say 200 when nothing could be paid, and an operator could be told that there was a failure to spare when there was none | Long before | "Busy" in reply to a batch counts as a refusal. In reply to anything else it does not, since any client can draw that | `a_validator_that_turns_batches_down…` |
| A genesis may allow a batch over a minute to arrive, and validators refused it | `c771ea1` | The limit is the longer of the two | `a_batch_is_not_too_old…` |

Our first test of the reads did not starve them: with four validators, reads are too close together. It does with the interval of a committee of 100.
The kernel's tuning varies. Before the mend, six runs of that test left 0.2, 1.6, 1.7, 2.6, 2.9 and 33 MB, so it catches the bug most times and not always.

## What held

These were attacked by reading only.

- **Reads past a doubtful validator are fresh.** Validators work out the flag from the barriers that they followed. The argument for P8 holds for any quorum of those, whoever picks it.
- **The limit on a batch's age harms no honest payment** within the genesis's bounds. A gateway issues a new batch after 10 s, and a collector dates its own. A validator whose clock is over a minute fast now refuses everything, where it used to vote.
- **The move out of the safety core lost no rule** of voting, settling, recovery or replay.
- **Formats:** two builds that share a version cannot write beyond it. `ReadWaiting` was added to version 3 after the formats were frozen, which is sound only because nothing had been released.
- **The changes to draining** (`694731f` to `58eb8c9`), **late proof of an old disk** (`81e2dc0`) and **the median of balances** (`db3dcf3`).

## Hanging up on HTTP/2

With 6,250 new HTTP/2 connections a second, [29% of payments had failed](../runs/runs-on-one-machine.md). We had guessed at the cap of 3,072 such connections. That is the means, and the cause is
a gateway that is short of processor time: payments then wait, and more are open than the cap allows. Each row is one run of 8 s at `5cb9da2`, with 100 played validators, on six cores in all.

| Gateway's cores | A second | The farthest validator, ms | Most open | The cap | Confirmed | p50, ms |
|---|---|---|---|---|---|---|
| 3 | 3,125 | 200 | 3,000 | 3,072 | all 25,000 | 199 |
| 2 | 3,125 | 200 | 3,000 | 3,072 | **24,118** | 737 |
| 2 | 3,125 | 200 | 2,000 | 3,072 | all | 1,753 |
| 2 | 3,125 | 200 | 3,000 | 4,904 | all | 2,523 |
| 2 | 1,500 | 2,000 | 6,000 | 3,072 | all 12,000 | 1,376 |
| 2 | 1,500 | 4,000 | 6,000 | 3,072 | **3,072** | |
| 2 | 1,500 | 4,000 | 6,000 | 4,904 | **9,920** | 3,375 |

The lab's wallets never send twice. A real one would, and a transfer that was out for votes settles anyway.

## What is left

- **Past that cap, a gateway answers almost nobody.** A newcomer evicts the connection that has been idle longest, which is the one whose receipt is about to come. In the sixth row only the last 3,072 were answered.
  We could rank a connection with a request under way above a new one. But then whoever keeps 3,072 requests open shuts out every newcomer, so we left it. Raise `max_connections`.
- **Byzantine validators can still have a slow query released with the quick ones,** if only a few honest validators wait for it. Whoever shares a batch with that account then waits as long as it does.
- **Byzantine validators can take the shared half of the time that peers get,** by always owing a little less than an honest peer does. That peer keeps its fixed part.

## A third round

Five changes to flow control came after the second round, and [the last check](../runs/the-last-check.md) passed with them. Only then did a reviewing model that had written none of them attack them, at `94ff365`. That was the wrong order.
It found four faults. None gives a wrong answer.

| Since | What it found | Shown by | Mended? |
|---|---|---|---|
| `8cd3987` | **Outsiders could exhaust a gateway's memory.** Receipts were kept for as long as a backlog lasted, and only their number was capped. Unfunded transfers prolong a backlog, and each vote in a receipt lists them | The gateway's rules with 100 scripted validators, and 12,000 unfunded transfers a second. Kept receipts grew by 1.3 MB a second, towards about 17 GB | Yes, `510111e`. The cap is in bytes, 192 MiB |
| `c9c473b` | A liar keeps a fetch "unread" by sending junk under its id, so its claim lasts 10 s. With 40 receipts that only one honest validator has seen, reads wait for that | The simulator, with the unread answers injected. Reads took 10, 9.8 and 61 s among 4, 16 and 31 validators. With claims of 2 s they took 2.0, 1.8 and 21 to 26 s | No |
| `c9c473b` | Such a claim on a blob outlasts the 6 s after which a download starts again. Stored chunks survive, so it does end | The same. Up to 36 s and seven starts, against 2.3 s and one | No |
| `5292f89` | After half a minute of backlog, every sample of the delay includes the gateway's own link, so the window widens again | A model of that link, with no loss. Batches took 551 ms at first, and 2,263 after 105 s | No |

The simulator never tells a validator of unread answers, so none of its seeds has tried `c9c473b`. By reading only, one silent peer of four also turns off the forgiving of debts (`3958b66`), and a hostile listed gateway could raise it.

For the second and third, we thought of ending a fetch on any reply that bears its id. But an invalid reply never reaches the rules, and still waits in the queue. So that closes only the cheaper way, and we did not build it.

We had held back two fixes, so that the release would be the code that was checked at full size. But a hole that lets an outsider kill a gateway could not ship. So the code changed after all, and those two went back in:
polling with a full disk (`8cc6a40`), and one number for each address (`6562336`). No check at full size could follow.

We ran the reviewing model's attack on the mend, with the cap lowered to 16 MiB so as to reach it soon. The votes in kept receipts then stayed at 11.5 to 11.7 MB, where they had reached 77 in the same minute.
All that the gateway's rules held came to 214 MB after one minute, 236 after two, and 236 after five. We have not run this attack on real processes for that long.
