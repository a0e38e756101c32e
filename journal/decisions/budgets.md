# Whoever causes work or holds memory pays for it

> 2027-01-02, `26966bd`. **Holds.** Peers have since been given [less room and time](../runs/half-a-second.md#floods-that-three-liars-could-not-show).

## The problem
Outside testing stopped a network in three cheap ways, and found a fourth fault that cost most of the latency with a third of the committee dark.
Each had the same root: a limit was for one connection, or the bill went to the wrong party.

- **Letters.** A relayed message could hold any request, and its answer was charged to the honest gateway that carried it.
- **Redialling.** Lookups outlived their connection, and each new connection brought a new allowance.
- **A crowd.** A listed gateway was a stranger until its handshake ended, and the newest stranger was the first to be evicted.
- **Letters to dark peers.** Validators wrote to every silent peer, on the link that carries their votes, and the gateway dropped every one.

We wrote the first three as `lantern-lab bench --abuse KIND`, and ran them with 10 validators, 4 million wallets, 15,000 transfers and 100 reads a second.
These are single runs, on 12 cores of a busy machine. "Before" is `0a79fc8`. Memory is the largest validator's peak.

| Attack | Before | After |
|---|---|---|
| None | | p99 248 ms, 476 MiB (20 s) |
| `letters` | 26,752 of 225,000 confirmed, 1,746 MiB (15 s) | p99 209 ms, 489 MiB (30 s) |
| `redial` | p99 844 ms, 957 MiB (15 s). p99 5,571 ms, 1,669 MiB (40 s) | p99 102 ms, 506 MiB (20 s). Again, p99 75 ms, 525 MiB (30 s) |
| `crowd` | The restarted gateway had 0 of 10 links after 10 s | 10 of 10 in 206 ms. p99 143 ms, 466 MiB (20 s). Again, 208 ms, p99 98 ms, 470 MiB (30 s) |

Every honest payment was confirmed in the runs on the right. That the calm run was the slowest shows how noisy the machine was. The `letters` run on the
left lured the gateway's offer by answering "not ready". The gateway's new flow control does not fall for that, and our first run against it passed with no
letter carried at all. So the attacker now votes for an unfunded transfer, and the run fails unless an answer reaches it.

## Memory: one budget
`net::Budget` has a total, and a share for each key or address. A server has one for each class of caller, and classes lend each other nothing. Lending would
need a way to take room back from work that is under way.

Shares do nothing for an honest client that has the attacker's address, as behind a carrier's NAT, or on loopback. The old server took strangers' room only once a
frame had arrived, so that half-sent frames could not fill it, and so those were not counted at all. Now room is taken first, the smallest request goes first,
and room that has waited 250 ms on a client can be taken back.

A caller has two budgets, not one. A waiting lookup holds its request's room and needs 2 MiB more for its answer, and requests that each hold some of a
budget and wait for more can deadlock.

## Places: a knock, not a port
These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| A port for known keys | Strangers can dial it too, unless every operator keeps a firewall in step with the committee's addresses. |
| Room for known addresses | A gateway's address is in no file, and an attacker may share it. |
| Handshakes that do not compete with connections | It is needed, but a flood of handshakes still evicts one that takes a round trip. |
| A signature in the first bytes | One signature check for each connection that claims a known key. |

The knock leaves a caller anonymous only between its connection being accepted and its first bytes, which need no round trip. No setting or network folder changed.

## Letters
A listed gateway's letters wait in their author's lane and budget. A stranger's do not: anyone can repeat a letter, and would then spend an honest author's share.
So an unlisted gateway still pays for what it carries. The bytes of answers are charged to the author in both cases, half from a common allowance and half in equal
parts. Equal parts alone would give a cut-off validator in a committee of 100 about 3 KB a second from each peer, which is less than a feed's pages.

A priority queue does not put votes first by itself, since a 2 MB answer that has begun must end, and the kernel holds megabytes more. So a listed gateway gets long
answers in pieces, and `TCP_NOTSENT_LOWAT` keeps them in our queue. A second connection would have done the same with twice the handshakes and a second congestion window to open.
We have not measured this, or the offers that name reachable peers, on wide-area links.

## What we got wrong
**Fair queueing was not fair to an old connection.** With memory mended, `redial` left payments fast, but the lab's own probes, which are strangers at the
attacker's address, took 5.2 s at p99. The queue's clock moved only to the cost of whoever went last. While new connections kept coming, that was always
a newcomer, so the clock stood still and anyone who had ever been charged went after them. We also made strangers rest by an estimate that was far too high
for their requests. With both mended, the probes took 176 ms.

Going through the remaining queues and maps found these:

- Answers that wait for a sync were bounded in number, for all callers together. Strangers could fill that during a slow sync, with megabytes each, and gateways' batches were then dropped.
- The fair queue remembered 4,096 closed connections for each of 4,096 addresses.
- Lookup threads ran above verifying threads, and a Byzantine validator could keep them scanning for payments.
- On a gateway's link, letters could push batches out of the queue.
- A gateway checked whatever a validator sent it, without limit, and a vote waited behind a page of a feed.
