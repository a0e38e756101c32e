# L2: Byzantine validators spoil every checkpoint, until disks fill and nobody votes

> 2027-01-02, `8379158`. **Partly fixed.** [Small proofs](../decisions/small-proofs.md) end the four attacks below, and let operators end the rest. This page is from before that, but for its last two paragraphs. [The gate](../decisions/the-gate.md) bounded it, but bred worse bugs, and [was taken out](../decisions/taking-the-gate-out.md).

## How it showed

`f` validators sign nothing useful, so a checkpoint needs every honest one. Shortly before each cut, one signer is shown more certified news than the proposer can fetch in time.
It has then held that news for too long to undo it, and signs a different state. No checkpoint is made, the budgets fill, and all stop voting.
That does not end the attack, since certificates that were put by need no new vote. Outside testing saw no payment for four minutes among four real validators, until the attack stopped.

In the simulator, each of these at first lost all of the six turns that were played:

- one padded batch's certificate, delivered in 256 parts;
- forty padded batches from a stranger;
- a liar's feed of padded batches, which only one validator is shown;
- a listed gateway that shows fresh parts to one voter, and needs no stock.

No money is lost, and no answer is wrong. It breaks P5 and P9.

## The cause

A validator takes in any certified entry from anyone, at once and without limit. A checkpoint needs a quorum to hold the same transfers, but for their last 3 s.
So attackers can keep honest ledgers apart for as long as their stock lasts. A rate limit does not help, since an honest peer that passes news on looks just like a liar that brings it.

## The fix

**It is narrowed, and not fixed.** A follower used to be sent the whole batch again with each part of its certificate, and so got two parts in a round trip.
Now an answer to a fetch [holds each batch once](../../crates/protocol/src/wire/shared.rs), and up to 256 parts. A follower asks for that with an id that older builds pass over.

| Attack in the simulator (`.` is a checkpoint, `!` a lost turn) | Before | After |
|---|---|---|
| A certificate in 256 parts | `!!!!!!` | `............` |
| A gateway shows fresh parts to one voter | `!!!!!!` | `............` |
| Forty padded batches from a stranger | `!!!!!!` | `!!!!!!` |
| A liar's feed of padded batches | `!!!!!!` | `!!!!!!` |

So the cheapest attacks are gone, and the halt is not. Attackers who put by a different batch for each step do as well as before. By arithmetic, so do those who make thousands of parts, or pad the certificates themselves.

**The full design was built twice, and we decided not to ship it.** It takes news that few others hold only *on credit*, and has all *go quiet* round one validator when checkpoints stay away. That bounds each pause, and does not prevent them.
But it slows honest validators' catching up while over `f` are down, and it makes small attacks stronger. Those cases are far more likely than this attack. [Its page](../proposals/news-on-credit.md) has the conditions that it failed, and where its code is.

We also weighed refusing to vote on batches that are mostly padding, and did not build it. Payments to oneself are free, so they pad just as well.

## What it cost

Version 4 of the wire has one more reply, which goes only to those who ask for it. An answer may hold up to 256 certificates of a long batch, so it can take the rules longer. It is cut short once 8 MiB of it held no news.

## Tests

[`stocks.rs`](../../crates/sim/tests/stocks/main.rs) plays the four attacks. The two with parts were expected to fail, and now pass. The other two are expected to fail.
`an_answer_holds_a_batch_once…` in `traps/parts.rs` shows that an older follower still gets whole entries.

## The independent attack

A validator that was short of room could be made to overrun it, and to go over one batch a thousand times. That was [Z17](Z17-shared-entries-when-short-of-room.md). The cut at 8 MiB held, and now has a test, in which the news behind it still comes.

Real validators of `8fbde3f` were run beside new ones. A laggard of either build caught up from three of the other within 4 s of its start. With the lab's attacker, new followers took the parts from an old signer, and an old follower from a new one.
Relays were judged only by reading: a gateway of either build passes a relayed answer on without decoding it.

## With real processes

**With the narrowing, `spoiled-turns` passed,** once, unchanged, in a release build on a busy machine. The attacker delivered all 512 parts in each of ten turns, and ten checkpoints were made. All 2,640,000 payments were confirmed, the slowest in 0.64 s.

**`spoiled-turns-far` failed once, through a fault of the lab.** All seven ledgers held 47 transfers more than the record, which the checker reported as P1. The attacker had recorded a transfer only if its own part was answered in time, and the checker counts no further than a gap in a run.
An independent model met the same in a run small enough to compare each account. With 32 parts unanswered, the ledgers held 43 transfers too many. All were in three accounts that stood at 16, which is the attacker's whole run, and every other account was exact.

With [that record mended](../replaced-tests.md#the-spoilers-record-had-gaps), **it passed,** once, unchanged, with release validators of `5bff55a` on a busy machine. All 512 parts were delivered in each of ten turns, all 300,000 payments were confirmed, and the slowest read took 11 s. Five checkpoints were made. `spoiled-turns` then passed again too, though one part went unanswered, and its slowest payment took 18 s.

One earlier run of each scenario showed nothing, since the attacker failed to lay in its stock. Their logs are gone, but pausing one voter at the start brings the same error. The attacker asked only once, and a voter that is late is handed the rivals first.
It now asks again, and takes other senders if it has lost that race, and so gets past that pause. That last change came after the two runs above. It plays only the attack with parts.

The rest of this section is from before the narrowing.

The lab's attacker had begun to fail now and then, with "the runs did not get their votes". [The limit on a stranger's open locks](L3-attackers-take-the-processor.md) refuses it, but only if it takes over 700 ms beside a backlog.
It got its whole stock in two runs that took 0.6 s. In two where we paused it for a second, it was told `Busy`. So that limit is no fix, and the attacker now asks over a dark validator's links, which the limit does not bind.

`spoiled-turns` then ran once on `fd7c3d1`, in a release build on four shared cores. The attacker had its twelve batches after 9 s, and spoiled all ten turns that it played.
The disks filled, and **no payment was confirmed from 122 s until 343 s**, the first turn after the attack. P5 was broken, with 1.6 million payments late. The checker found no other promise broken.

`spoiled-turns-far` ran once on the same build, beside other tests. All eight turns that were played were spoiled. No payment was confirmed from 155 s to the end of the run, so 146,000 of 300,000 broke P5. Its 1,500 reads kept P8.

**What is left.** One validator that votes only in private can still spoil every checkpoint, with 256 accounts whose reserves it keeps. The disks then fill, and nobody votes until the attack stops. No money is lost. Reads and catching up have no bound under it. `a_liars_stock_of_receipts…` in `stocks/bursts.rs` is expected to fail. [The decision](../decisions/small-proofs.md#what-is-left) has the price, and the other ways.

**What a user can do.** [Name the liar, and shun it](../../docs/operating.md#when-checkpoints-stop). Raise `disk_budget_mib` to buy time.
