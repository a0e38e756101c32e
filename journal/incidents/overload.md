# Overload that did not end

> 2027-01-01, `4d5f087`. **Partly holds.** The changes to validators remain, and so does the packing of messages. Seniority and the gateway's other
> rules were replaced by [one queue](../decisions/one-queue.md), which also mended what this page calls not mended.

## The problem
Two tests at full size had collapsed, and stayed so for as long as the load lasted: [the check with reads and liars](reads-at-full-size.md), and
[33 killed beside a struggling validator](own-queue.md#at-full-size). We had a guess for each, and could make neither happen on one machine.

## Making it happen on one machine
What our small tests had lacked was all of these at once: a large committee, liars, reads, little spare time, and a shove.

    lantern-lab bench --validators 40 --faulty 6:lying --gateways 8 --wallets 4000000 --rate 28000 --seconds 50 \
        --reads 300 --crash-rate 0.01 --seed 7

Batches were 80 ms apart, as at full size, on 32 cores. Eight seconds in, we froze 20 validators for six seconds with `kill -STOP`.
The old code then confirmed about 2,000 payments a second of the 28,000, until the run ended. Its counters looked like those of the full-size failure.
Now we could take a profile.

## What it showed
We had blamed the reads. They were one loop of six, and not the largest.

| Loop | How it showed | Now |
|---|---|---|
| A liar says "settled", so the gateway looks for a receipt. The answer is late, so it asks everyone, and each hashes a whole batch | Half of a validator's time. At full size we had put this down to payment feeds | On the word of `f` or fewer, four are asked |
| A tick's chores go ahead of all other work, and grow with the backlog | At times all of the rules' thread | After a tick, the rest get five times as long |
| Reads are sent as often when they take six seconds as when they take one | Each costs every validator a quorum of signature checks | The more are unanswered, the further apart they go |
| A read looks up each lock that it waits for in the ledger, which is cold | A third of the rules' thread | It asks the table of locks |
| Busy peers seem silent, so batches are signed as letters, which carriers then drop | A seventh of the rules' thread | The writer keeps count of the postage too |
| Less is admitted, so batches go sooner and smaller | 20 a second in place of 12 | While batches are slow, they keep the full interval |

Finishing is also rationed by the validator's own queue, and a feed that a reader waits for is polled every 133 ms in place of 40, in a committee of 100.

| Code | Offered | Confirmed a second, while the backlog lasted | Backlog gone, after the thaw |
|---|---|---|---|
| `8a559f5` | 28,000 | 1,000 to 9,000 | never |
| `8a559f5` | 40,000 | 0 to 8,000 | never |
| First changes | 28,000 | 40,000 to 68,000 | 8 s |
| First changes | 40,000 | 39,000 to 84,000 | 12 s |
| `f81b511` | 40,000 | 46,000 to 78,000 | 12 s |
| `cb6f321`, with twelve gateways and 8 s frozen, on a machine with no idle time | 38,000 | 14,000 to 65,000 | 35 s. P5 was broken: the slowest took 37 s |

One run each. In the last, finishing still took much of the time for the first 14 s.

## A validator that every quorum needs
A gateway let a quorum take 2.25 s while half of the committee was prompt, in case the cause was one slow link. But wallets try a second gateway after a second,
and a third after three. So a validator that could not keep up was sent everything two or three times. Now a validator says how long its queue is, and if no
quorum can do without it, the gateway holds the wait to 750 ms.

This is [the test with a throttled thread](own-queue.md#making-it-happen-on-one-machine), at niceness 8, where that thread can only just carry the 80,000:

| The other two | Rule | Settled a second, in the last ten |
|---|---|---|
| Dark | Always 2.25 s | 25,000, and 12,000 falling to nothing |
| Dark | 750 ms, if it is needed | 60,000 and 56,000 |
| Slow | Always 2.25 s | The full rate, at a wait of 2 s |
| Slow | 750 ms, if it would make a quorum quicker | 72,000 and 63,000 |

The last row was our second try, and was worse than doing nothing: the slow validators had been making the quorum. Hence "needed". Our first try asked only the
validator whose vote completed a quorum, and that was always a slow one. It is still not a recovery. That thread has no time to spare, and a backlog's locks are colder.

## Who goes first
A backlog waits in the wallets, which try again at random, so an unlucky payment could wait as long as the whole backlog lasted. Queueing in the gateway would
be fair, but wallets would time out and send copies. So a gateway remembers when it first saw each slot, and keeps the last 30% of its window for the oldest.

In virtual time, with an outage of 8 s at 88% of capacity, the slowest payment took:

| | Seconds |
|---|---|
| No seniority | 39, which is the whole test |
| Counted from the first refusal | 31. Those that were admitted, and then let go, became newcomers |
| Counted from first sight | 20 |
| … and an outage shrinks the window, so that its backlog is not admitted all at once | 11.5 |

We could not show this with real processes on one machine: the load's single loop retries too slowly when cores are short.

### Seniority does not travel
We have since [split a committee at 85% of one machine's capacity](slow-reads.md#with-real-processes). The median payment then waited 4 to 8 s, and the slowest 26 to 47. We traced the slowest, and counted each gateway's refusals by age.

A slot that a gateway knew was mostly admitted. But most tries were at a gateway that had never seen the slot. The lab's wallets move on at each refusal, and with no core to spare they
tried every 2 to 3 s, not every half second. So one lap of six gateways took 15 s or more, as a newcomer at each. Letting the load's loop wake eight times as many at once did not help: 28 s. Nor did a window with no leeway, which we hoped
would admit fewer copies: 33, 28 and 36 s. **This is not mended.**

| Option | Why not |
|---|---|
| Tell newcomers to stay away for longer. Not built | The next gateway cannot tell them from new payments, so each further refusal costs more |
| All gateways favour the same slice of slots at the same time, in rotation. Not built | It needs no memory, but by arithmetic its bound is one lap of six gateways |
| The wallet says how long it has waited. Not built | This is probably right, since seniority can be feigned already. But it changes the API, and the lab's wallets, whose run it would be passing |

## Fewer bytes
A gateway's limit seemed to be what it can send, and with reads it was near that at the normal load. It now packs each message once with LZ4, for all validators.
Small numbers, hot merchants and hot senders all repeat. A format of our own would have saved about as much, by arithmetic, and changed the log and the vectors.
The lab's references are mostly zeros, which flatters this by about 7% of the bytes.

## Padding in turns
A gateway padded all of its links at once, so each could measure only its part of the line. We guessed that this was the cold start that we had seen with 33 dark,
and made them take turns. Far links then began with 50 to 100 Mbit/s, which is ample. **The cold start did not go away.** In that run several machines lost
30 to 50% of their time as the load began.

## At full size
Killing a gateway and then 33 validators gave 811 ms in the worst ten seconds, where it had collapsed. But no validator was struggling this time. With 33 dark one was,
and the network settled 145,000 a second, with a p99 of 5.8 s and no broken promise. The check with reads and liars held 455 ms until [something else](laggards.md) went wrong.

## What we got wrong on the way
- **Never asking beyond those who said "settled".** They may have no receipt, and only a quorum can say that it has expired. Review found the first, and 13 of
  30,000 seeds the second. Asking everyone "when calm, or the third time" then gave liars their loop back.
- **Rationing by patience.** Stuck locks raise patience, so they rationed themselves: 108,000 after 40 s, and growing.
- That test also showed an old latch. Stuck locks held patience at 5 s for as long as more came. A prompt certificate now ends it.
- **Spacing reads by the age of the oldest.** One stuck read then delayed everybody's.
- **Counting seniority for all that a flood sent.** Honest p99 under a flood of forgeries rose to 631 ms. It is 93 ms again, though that run had the machine to itself and the first did not.
- Our earlier fix, which spaced only the reads' passes over young locks, is gone. Spacing every tick covers it.

## What is left
- Two liars who are both drawn can still widen a lookup: about a quarter of them with 33 of 100, by estimate. Beside one that is silent, learning that a receipt has expired can take several tries.
- A batch with a vouch is never shed. So a gateway now waits 10 s for validators that are silent with their links up, where it gave up after 4.5. After a longer stall,
  they still work through batches that it has given up on.
- A gateway that is short of cores refuses by position, before seniority is looked at.
- With round trips of 2 s, a resend whose receipt has expired hears only `pending`.
- A tick of over 100 ms gets more than its sixth.
- The lab cannot hold a backlog of over half a million on a machine with no idle time. It stalls, and twice ran out of files.

## What a review of the ten-second wait found
These were from reading. The wait was in the code of the check that failed after a split, and the first and third may have had a part in that.
All but the fourth [have since](after-an-outage.md) been fixed. That one costs only a second try, with the same bytes.

1. A validator keeps a batch for 8 s, so it drops a certificate that comes in the last two, and must fetch the batch.
2. If a useless reply completes the quorum after 6 s, the flight is dropped with no appeal. Both limits should count from that reply.
3. "Busy" counts as silence. So a busy validator is sent the same batch every 500 ms for 10 s, where it was 4.5.
4. A gateway can hold a transfer for about 18 s, which is longer than the 12 s after which the Rust client takes it for silent.
5. Apart from the wait: contested accounts that hold no lock still raise the number of locks at which [a laggard stops voting](laggards.md).
