# One queue

> 2027-01-02, `6348990`. **Holds.** It was amended after [a review](../incidents/attacking-the-queue.md) and [runs beside
> attackers](../incidents/draining-beside-the-worst.md).

## The problem

At full size, with 25 validators dark, an 8 s partition left a backlog of 1.3 million that never drained under load, and payments waited up to 64 s.
A wallet sends until it has a receipt, so the gateway's refusals shed nothing. They moved the queue into the wallets, where it had no order and copied
itself to every gateway. Each repair had added a rule: an adaptive window with leeway, seniority, a second window for hindered clients, appeals, and `?copy`.

The same failure shows on one machine in a minute, as `scenarios/freeze.toml`. [The scenarios' page](scenarios.md) has the old rules' figures.

We started from a design that had been modelled and prototyped: one queue, one home for each sender, a fixed window, and validators that vote a second time when a
"not yet" mends. [The design](../../docs/design.md#flow-control) says what we built. This page says where we departed from that plan, and what went wrong on the way.
Unless it says otherwise, a figure is from the gateway's tests in virtual time, in which validators carry 2,500 transfers a second over a round trip of 220 ms.

## The window sizes itself

The plan's window was 0.75 s of the network's capacity, divided among the gateways. No operator knows either number, and one default must serve a laptop and the
full network, which differ a hundredfold. The plan's own model also gave a p99 of 4 s when one needed link was 600 ms slower than usual.

So the window is the receipts of the last span, as in TCP Vegas or FAST, and the span follows the network's delay. Four versions of that failed first:

| Version | What happened | Remedy |
|---|---|---|
| The delay is a validator's smoothed vote time, less the queue in its last status | At twice capacity, batches took 1.8 s and not 0.8. The two numbers were up to a second apart, and a batch of 2,048 was itself 0.8 s of work, which looked like delay | Take both when a status arrives, keep the least of eight, and cut batches to an eighth of the window |
| Every vote is timed | Beside validators that shed batches, a payment waited 32.6 s. Votes on resent batches made the delay look like 2 s, so the window stayed wider than what they would queue | Karn's rule: never time a resent batch. The constant added to the window also went from 1,024 to 512 |
| Receipts count as they come | Beside a Byzantine validator that covered three quarters of each batch at once, the window oscillated, and batches took 1.25 s. Its early receipts widened the window before the slow validator had done anything | Count a batch's receipts when it ends |
| A client takes places only while it holds fewer than four times those that are free | When the window shrank below what one heavy client had out, nothing was free, and a light client waited for it | A client below an even share always goes |

The slowest validator's delay is used. We weighed the `f + 1`-th slowest, which Byzantine validators could not raise. But then they could lower it, by being prompt and
useless beside one needed validator with a slow link, and the rate would fall to about a thousand a second for each gateway. Too wide a window costs only latency, and only in a backlog.

## No second votes

The plan had validators recheck refused runs, and vote again. Its prototype used 70% more of the gateways' processor time, and we think that we know why: about
1.5% of payments spend money as it arrives, so nearly every batch would get two or three votes from each validator, and as many certificates. Sending that one run again in the next
batch costs one signature. It would also have put a second path into the code that locks slots. We did not build it, so this is reasoning and not a measurement.

Second votes are needed in one case only. A run has been refused by `f` validators or fewer, and the rest are silent. Either the refuser is honest and the silent ones are Byzantine, or the
reverse, and a gateway cannot tell which. Retrying is right in the first case, and adds to a stalled validator's backlog in the second. The plan retried at 500 ms once three quarters of a batch were covered,
which an old test rightly forbids: a validator that refuses every fourth run would add a quarter to the work in every stall.

What separates the cases in practice is number. Honest refusals are rare. So such stragglers are retried while they are under an eighth of their batches, and otherwise wait for W.
In a 2 s stall beside each kind of liar, nothing is batched twice, and the slowest payment takes 2,116 ms.

## Whose fault a stuck run is

Stragglers must keep their batch's places. If they did not, Byzantine validators could cover three quarters of each batch, and a needed slow validator would be sent four times what it can take.
But when they did, an old test showed the other side. Six hundred runs a second from many addresses, which one honest validator refused and one Byzantine validator sat on, filled the window: an honest client had 4,500
of its 48,000 payments confirmed. This is the same trap that the old "hindrance" was built for, and we had hoped that fair queueing alone would do.

- Excusing a client's stuck places beyond its own recent receipts, for everyone, let a slow validator be buried again: goodput halved, and batches took 4.7 s. A throttled client has fewer receipts, so ever more was excused.
- Excusing them only towards *other* clients mended that. But the honest client still got only 10,337, since batches that held nothing but retries counted as late, and shrank the window.
- So only late *receipts* shrink it, and it grows back towards its first size with each batch that is not late. Then all 48,000 were confirmed.

## Other departures

- **A batch with no quorum of replies waits 10 s, not W.** A new batch would only queue behind it. In a freeze the first window is then voted on once.
- **A gateway with no quorum holds its transfers.** It used to let them go after 2 s, which is where the order was lost.
- **Siblings need no shared secret.** Each announces a random salt, and a sender's home is the sibling whose salt gives it the highest hash.
- **What is passed stays in the pool,** marked as away. Repeats are then recognised in one place, and taking it back is a change of state.
- **A sender's depth is learned from what a quorum covered,** once `f + 1` say that the run was too deep, and not from the depths that they name. A run that goes through whole may be an eighth longer next time.

What later runs changed is in [Draining beside the worst](../incidents/draining-beside-the-worst.md).

## What it cost

The rules for paying were meant to end smaller, and did not. Without comments and blank lines they were 1,565 lines, and were 1,860 when this landed.
Siblings, withdrawals, weights and depth are new, and the code is less compressed. Four mechanisms went, and one window and one queue came.
The later changes removed no rule, and added about a hundred lines.
