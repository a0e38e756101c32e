# One validator supplies a feed's receipts

> 2027-01-10, `806db036`. **Holds,** with [later changes](a-prompt-feed.md). Its gain is counted in a deterministic test, and has [not been timed](#on-real-processes) on real processes.

## The problem

A gateway asked four validators for every followed receipt, and all the others once those were 500 ms late. To check their pages made the four later still ([Z3501](../bugs/Z3501-the-feed-collapses.md)).
Merchants will follow nearly every payment, so even the fourfold work of a calm day was too much.

## The design

- Every validator is still asked for notices, so one honest validator is still enough.
- One *supplier* is asked for receipts. Any other source's page of notices is held until its payments have been seen. That usually costs no request.
- A page that is still unseen after 200 ms, or 500 ms for a slow source, waits for a *turn*. An unanswered turn lasts 250 ms, doubled for each other that is unanswered. A source that has lately had one goes last.
- A fast source whose turn brings a payment becomes the supplier.
- A poll that times out is made again, and the first stays awaited.
- The links remember good signatures, in the table that validators already use. So a certificate is checked once, and one whose votes this gateway gathered is not checked at all.
- Receipts and pages are checked on three threads of their own, at a lower priority. The engine takes pages after votes.

## What was tried

`a_feed_that_was_held_up_does_not_multiply_its_work` has 31 validators, ten of them dark, and 230 payments. A certificate takes 20 ms to check, with no memory, and checking stops once. These are the certificates that the gateway was sent.

| Rules | Stopped for 0.7 s | 2 s | 8 s |
|---|---|---|---|
| `806db036` | 920 | 1,296, and still behind | 1,264, and still behind |
| One supplier, and turns | 337 | 959 | 625 |
| And a rest after a turn that brought nothing | 282 | 551 | 423 |
| And a backlog's notices are held too | 282 | 532 | 423 |
| **A rest after every turn** | **266** | **392** | **407** |

With no stop, 100 payments took 400 certificates, and now take 100.

We guessed that turns alone would do, and then that a wasted turn would show itself by bringing nothing. Both were wrong. A page runs to the feed's end, so whichever was asked for last always has some news. The fast sources took the supplier's place from each other, and each fetched the same stretch.

| Not built | Why |
|---|---|
| One fetch at a time, until its timeout, as a first trial had | Each liar holds it for 3 s |
| Turns of a fixed length | Under overload they add four pages a second, however many are unchecked |
| The rules sift a page before it is checked | The rules take only verified input. The table of signatures saves the same work with one line |
| A gateway shows subscribers its own certificates at once | It would save one payment in twelve about 50 ms, and put a lookup for each transfer on the votes' path. The supplier's page would hold them all the same |

Liars, in the same rig: a supplier that hides, invents notices and never answers delayed one payment to 350 ms. With nine accomplices it was 800 ms. The third payment took 100 ms again. With four sources it had made no difference.

## On real processes

There is no fair figure yet. The case is `lantern-lab bench --validators 31 --faulty 10:dark --gateways 6 --cores 5 --wallets 400000 --rate 8000 --sdk-wallets 200`, for 25 s, or for 36 s with `--freeze 1@10+8`.

We ran smaller forms of the first on `806db036`, twice, on four cores that compilers shared, at a load average of over 120. Both collapsed: at 2,000 a second the median payment took 38 s, and merchants waited 60 s. Those cores were starved, so that does not show the feed's part in it.
We then began both cases on an idle machine, old and new in turn, with the supplier, the table of signatures and the two gateways each switched on alone. Its output was lost, and it was not repeated.
So what each of those gains in time is not known, and 15,000 followed payments a second have not been tried. [A patch](one-supplier-trials.patch) has the switches.

## Lookups

[Z2123](../bugs/Z2123-with-little-spare-processor-time-lantern-finish-on.md) had the same shape: a late answer bred more questions. A fixed credit of a few questions for each validator was the first idea. But "not found" needs a quorum's denials, for up to 128 lookups at once, and denials are cheap. So a validator is spared only while more than eight of its answers are overdue.

At a validator, clients' lookups now have threads of their own, below those that verify. A listed gateway's lookups were also charged to its place in the queue for batches, and no longer are. Neither was measured by itself.

## What is left

- Each of 100 validators still names every followed payment to each gateway that follows it, in 24 bytes. And each subscriber gets its own copy of a certificate, and a cursor that names every validator.
- A liar's page in its turn may hold 8 MB of new certificates, which takes one of the three threads about 2 s, by arithmetic.
- A priority is a share, and no guarantee. Events are still rendered on the threads that serve payers.
