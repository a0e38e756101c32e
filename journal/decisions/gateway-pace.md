# When a batch leaves, and what a hot sender does meanwhile

> 2027-01-01, `4717b06`. **Partly holds.** The interval still grows with the square root of the load, but [its longest is
> greater](cheaper-gateways.md). Retrying was replaced by [one queue](one-queue.md), and a run is limited by [depth](paying-for-locks.md).

Times below are virtual, from `crates/gateway-rules/tests/gateway/load.rs`, unless they name a machine.

## The interval

Each batch costs every validator a certificate check, 0.5 ms at n = 100, and a signature is cheapest in a
batch of about 1,000. Each millisecond of waiting adds to every payment.

- *A fixed 60 ms* is right at peak, and makes a lone payment on a quiet network wait for nothing.
- *One batch in flight at a time* needs no tuning, but makes the interval a round trip: 250 ms.
- *An interval in proportion to the last batch's size* looked natural. Solving for its fixed point shows that
  the number of batches a second then rises without bound as the load falls.

None of those was built. The interval is `longest × √(rate / 8,000)`, up to `longest`, which is 10 ms plus half a
millisecond for each validator. At 12,500 a second and n = 100 that gives a batch every 60 ms. A lone payment
leaves at once. The 8,000 and the half millisecond come from the costs above; they were not tuned by experiment.

## A hot sender

A run must start at or before the account's next settled sequence. So the second run either waits for the first
one's certificate, or repeats it. Waiting costs up to a round trip. Always repeating would have validators check
each signature about five times at 250 ms.

The gateway repeats while that is cheap: each batch has room for 256 repeats plus a quarter of its new transfers,
and for none under overload. With round trips of 250 ms:

| Sender | What it does | Slowest | Signatures checked for each transfer |
|---|---|---|---|
| 100 a second | repeats | 336 ms | 2.96 |
| 5,000 a second | mostly waits | 500 ms | 1.03 |

The very hot sender pays two round trips. That is a choice, and it shows in p99 once such senders are more than
1% of the traffic. A run holds 4,096, so one sender can reach at most 4,096 for each round trip.

## Retrying

The first draft retried a refused run once a quorum had replied. That wastes a round trip on money that is spent
on arrival, so a run is now retried as soon as it cannot be covered, and judged later.

A test of the relay then failed, and showed a second wait. A validator that is silent, with its link up, kept every
refused run hoping until the flight timed out, and the timeout came from an estimate that started at 250 ms and
moved slowly. Now the first sample replaces the guess, and a refused run does not wait for validators that have
lately been slow or silent, unless the whole network is late.

## Certificates under liars

Liars that refuse at random make every late vote cover a little more. Receipts go out at once, at most every 10 ms.
The certificate for the validators waits until it covers nine tenths of the batch, or half a round trip has passed,
or another batch leaves. Votes with the most shortfalls are dropped first. With three instant liars among ten, 300
payments took one batch and one round trip, and the last certificate held no liar's vote.

## Later: small committees in calm

[Larger batches](cheaper-gateways.md) saved processor time, and we had not checked what that cost elsewhere. With ten validators at 15,000 transfers a second, p99 had risen to 65 to 75 ms, from 32 to 43 on `0a79fc8`.
A small committee's certificates are cheap, so at that load the wait bought little. `f5d1401` lets its batches reach their longest interval only under a heavier load, or while validators have a queue.
In alternating runs p99 was then 38, 45 and 41 ms, against 58, 41 and 36. The pace of 100 validators with no queue is unchanged.
