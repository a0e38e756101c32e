# A prompt feed

> 2027-01-10, `61dad17d`. **Holds.** It has not been run among 100.

## The problem

A merchant verified a payment 84 ms after its payer, at the median. Its gateway asked one validator what was new ten times a second, even for payments that it had just certified itself. And once that supplier was late, a validator that was drawn at random took its place for good, however far it was.
At full size, validators' lookup threads took 5% of a core at the median, and 21 to 52% on a slow machine, mostly to read each transfer's recipient again for each gateway.

## What changed

- **A gateway shows subscribers what it confirms itself.** [We had declined this](one-supplier.md), as saving one payment in twelve. But a payer and its shop are mostly in one region, and a shop follows two gateways.
- **The supplier is asked every 20 ms,** and less often once the poll names over 4,096 accounts.
- **A near validator is tried again,** two seconds after a far one has taken the place. One that was late is passed over for ten. In a large committee the choice among the nearest is by lot, since a supplier hashes every batch.
- **A batch keeps four bytes of each recipient side by side,** and a poll tests one bit for each.
- **Polls are served from all the entries in memory** ([Z4500](../bugs/Z4500-late-polls-read-the-disk.md)).

A validator that holds a poll until it has news was not built. It needs a new message, and would save at most the 20 ms.

## The figures

`lantern-lab subscribers --validators 7 --wallets 2000 --subscribers 200 --gateways 4 --rate 300 --seconds 10 --lead 3`, in turn, on 12 cores of a busy machine. These have the first four changes together, which were not timed apart. Times are in ms.

| | Paid, median | Verified, median | Verified, p99 |
|---|---|---|---|
| Before | 8, 7, 8 | 70, 66, 66 | 172, 135, 133 |
| After | 12, 5, 5 | 27, 18, 18 | 113, 59, 67 |

`lantern-lab bench --validators 7 --faulty 2:dark --gateways 4 --wallets 400000 --rate 30000 --seconds 16 --followed R`, with 500 subscribers in each shard, one run each. No payment went unseen.

| Followed a second | Confirmed: median, p99 | Verified by the merchant | A gateway's µs a transfer |
|---|---|---|---|
| 5,000 | 17, 40 | 30, 86 | 61 |
| 15,000 | 20, 50 | 38, 127 | 72 |

**That does not prove the target.** Among 100, each event carries 67 votes and a cursor of 67 places or more, which is over ten times as much. `load --followed` runs it on many machines.

## Finishing sooner, which lost

Among 16 with five dark, abandoned transfers take 1,032 to 1,049 ms at p99, against an aim of 1,000. A third of that is the wait for a stranger's own certificate.
`14ed3e1b` dropped that wait for an address that had sent none for 5 s. In [the tap's runs](paying-with-no-read.md#what-it-gained), the median fell from 860 and 868 to 516 and 520, and p99 to 762 and 803.

The next commit removed it. An unlisted gateway's first transfers were then batched twice, which `a_byzantine_holder_cannot_have_transfers_that_are_under_way_batched_again` forbids. Three other traps failed too, and were not traced.
To skip the wait only for an address that has abandoned before would help the lab's senders, who share one, and no real sender that crashes once.

`FROZEN_COUNT_FOR` also [stays at 10 s](waiting-under-attack.md). The 11 s among 16 come from the lab's shared address, and at full size the attack's backlog already outlasts the load by 50 s. A shorter bar would let in three times as much.

## Under attack at full size

In one run of `9e631e92`, abandoned transfers took 3.3 s at the median and 13 s at p99, while payments themselves took 1.5 s and 24 s. **We did not find the cause.** Among 31 in the simulator, where work takes no time, the same attack gives 1.0 and 1.2 s.
An address gets no vote beyond 64 open locks, and each of the lab's has about 50 a second at a validator. So by arithmetic its senders are barred once finishing takes over 1.3 s.

Transfers also went on settling for 100 s after the load. We guessed at liars' votes and at their stale hand-overs, but the worst liars give collectors no votes, and an old hand-over is refused.
The likely cause is that frozen accounts are tried at only 320 a second, that attack froze about 40,000, and some of those can settle. That was not measured, and [was wrong](relaying-apart.md#the-transfers-that-kept-settling).
