# Attacking the queue

> 2027-01-02, `c44b8ce`. **Holds.**

A review of [the flow control](../decisions/one-queue.md) by a model that wrote none of it. The tests are in `backlog.rs` and `runs.rs` of `crates/gateway-rules/tests/gateway`, and each
named in the table failed before its fix. Nothing found could lose money, and no input was found that panics a gateway.

## Seed 3540: a validator that could not join was never offered a relay

Ten validators, three lying. One honest validator restarted just as all links between validators were cut. It could join only by letters
through a gateway, and the quorum needed it. No payment was confirmed in 30 s.

A gateway offered a relay to a validator that said "not ready" only when it sent that validator the batch again, 500 ms on. But the liars replied at once,
so the runs were stragglers, and went back to the queue long before that. No round ever lived to make the offer. It is now made on hearing
"not ready". Offers were already limited to one a second for each validator, so this needed no timer, and it removed code.

## What else broke

| Attack | Before | The cause, and the fix | Test |
|---|---|---|---|
| Send a run backwards, a transfer every 10 ms | 2,200 transfers made 174,234 to vote on in a second | An earlier transfer restarted its sender, and freed the places of a run that was still out. That run now keeps them until it ends. Transfers that arrive out of order may wait a round trip more. | `sending_a_run_backwards…` |
| Keep replaying a sender's old transfers | Its new one was not confirmed while the replays lasted | Replays were noticed only if refused, but validators vote again for what they remember. See below. | `replays_that_keep_coming…` |
| One liar says "too deep" while one honest vote is late | The sender fell to one transfer a round trip, for as long as it stayed busy | One validator's word set the depth, and an eighth of 1 is 0, so it never grew. It takes `f + 1` now. | `a_liar_cannot_make_a_sender_seem_shallow` |
| Submit copies of a long line, and then a victim's transfer | The victim waited behind that line | A copy takes no room, so its client seemed the lightest. Its line now counts. | `a_line_made_of_copies…` |
| Run into debt, then submit a copy of a victim's transfer | The victim was refused as `overloaded` | The debt of the line's owner was used. Now all who first submitted the sender's transfers must be in debt. | `a_client_in_debt…` |
| A transfer arrives ahead of a stalled one | Sequence 0 was told `missing_predecessor` | The stall kept the other slot's reason. | `a_transfer_is_not_refused_for…` |

Two costs were quadratic, and have no test, since it would have to be timed.

- Withdrawing a sender's 16,384 transfers from the middle outwards held the engine for 305 ms, in a debug build on a busy machine. Each removal moved
  thousands of 200-byte entries. With the entries boxed it takes 14 ms. That costs one allocation a transfer, which was not measured under load.
- A better turn for a sender at a sibling passed all of its transfers again. It now passes one. This was found by reading.

## Replays: a proof in place of a guess

The old rule dropped what other clients had put ahead of the transfer that had waited longest, once a validator called the first slot settled.

- *Do the same after a receipt too.* An attacker whose replay came first is the one that has waited longest.
- *Protect the client of the newest transfer.* A wallet that changes its address in the middle of a run would lose the first part.
- *Refuse whatever is below a confirmed slot.* A wallet that lost a stream of receipts would get them only by lookups.
- **Chosen: look up the slot just before the newest client's first transfer.** If it is settled, all before it are replays. If not, nothing is dropped. One
  liar can no longer have anything dropped, so the rule that undid a wrong guess is gone too. It costs a lookup at two to four validators for each run of a sender with two clients.

## What held

- `random.rs` drives two siblings with submissions, replays, rivals, withdrawals, broken links and a changing liar, with the 30 s hold off so that a forgotten sender
  stays. Every transfer must get an outcome, none may be false, and no transfer or place may be left. It found nothing, in the 60 seeds that it runs or in 1,500.
  It fails at its first seed if a sender is not queued again after a run that left out its first transfer. Its links lose messages, but do not reorder or repeat them, as TCP does not.
- `crates/cli/tests/siblings.rs` pays through a real gateway that reaches no validator, and passes the same bytes under a stranger's key and a sibling's.
- The simulator, on fresh seeds: 8,000 plain, 1,500 with hoarders and 500 with the worst liars, after the first fixes, and as many others after the last. None failed.
- Every `expect`, `assert` and subtraction in the queue, the pool, the rounds and the intake was read against a client's, a validator's and a sibling's inputs.

The design named seven schedules to test first:

| Schedule | Test |
|---|---|
| Liars refuse everything, while a needed validator is slow | `replies_that_give_no_receipts…`, `a_liar_that_votes_at_once_and_refuses_much…` |
| Liars and a lagging validator make `f + 1` refusals | There is no second vote, so the run is retried. `a_liar_that_refuses_much_does_not_make_one…`, and the simulator |
| A needed validator rejects batches, or stops reading | `a_batch_that_is_lost_is_sent_again`, `stall_beside` |
| A validator is cut off from its peers | **Failed** if it was joining: seed 3540 |
| An attacker queues a victim's transfer, or replays its old slots | **Failed** in three ways, above |
| A sender of depth 16 queues 4,096 | `runs_are_cut_to_the_senders_depth`. **Failed** beside a liar |
| One funded client floods | `…the_excess_waits_in_the_queue_and_others_do_not` |

## Left as it is

- Replays are told apart by client. A sibling passes a sender's transfers under one client, so its home cannot tell them apart. Nor can a gateway if the attacker
  shares the sender's address, or was first to submit its newest transfer.
- A sender that adds an earlier transfer in each round trip is never counted as stalled. Its run is voted on each time, but within its share of the window.
- A sibling's link drops its oldest frames beyond 128 MiB without breaking. What was lost then waits for the 30 s hold, or for the wallet's next gateway.
- A sibling's refusal names slots. One that crosses a withdrawal and a new rival for that slot is applied to the rival. That takes a sender who signed twice.
