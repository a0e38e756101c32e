# Links that lose packets

> 2027-01-02, `897e406`. **Holds.** Urgent frames now also have [coded datagrams](coded-datagrams.md).

## The problem

With `f` validators dark, every batch needs every link of its gateway, so the worst link sets the wait. We had left the choice of congestion
control to the operator, and both choices were bad. An outside trace of `0a79fc8`, with packets of 1,500 bytes, found that:

- **CUBIC,** which most machines default to, collapses. With one packet in 10,000 lost, 91% of payments were confirmed, and with one in 1,000, 18%.
- **BBR** holds itself to four packets for 200 ms, ten seconds after it last measured the round trip. Among many links one is nearly always doing so.

## What we built

1. **BBR, chosen for each socket.** This is what an operator could have had before.
2. **BBR that is restarted every 8 s,** by switching the socket to Reno and back. Linux then stamps the round trip as just measured, so the pause never falls due.
   The congestion window is kept. It is two system calls, in place of the two connections that had been proposed, with their pauses apart. We did not build
   those: a batch, its vouch and its certificate rely on one link's order.
3. **QUIC** (quinn), for gateways' links, on one stream. Its controller keeps a window of 2 MiB, and narrows it only when over 5% of a megabyte is lost.

All three are in commit `fe1e695`, chosen by the variable `LANTERN_LINK`.

## The runs

16 validators with 5 dark, on 16 four-core machines in four regions; 4 gateways and their loads on eight-core machines; 2 million wallets, 50,000 transfers and
100 reads a second, 1% of senders crashing, the shipped wallets. Packets were 1,500 bytes, and no kernel setting was changed. Each run lasted 30 s, or 25 s at 1%.
One validator's machine lost 36 to 44% of its time to other tenants throughout. Every payment was confirmed, and no merged run broke a promise.

| Link | Lost | p50 | p99 | Worst region's p99 | Gateway µs a transfer | Gateway MiB |
|---|---|---|---|---|---|---|
| BBR | 0.1% | 299 | 942 | 1,278 | 41 | 273 |
| BBR, restarted | 0.1% | not merged | not merged | 664 | | |
| BBR, restarted | 0.1% | 283 | 557 | 647 | 42 | 219 |
| QUIC | 0.1% | 279 | 549 | 664 | 50 | 544 |
| QUIC | 0.1% | 279 | 557 | 639 | 54 | 556 |
| BBR, restarted | 1% | 483 | 1,982 | 2,327 | 44 | 270 |
| QUIC | 1% | 438 | 1,098 | 2,556 | 48 | 567 |

The first restarted run was not merged because of a mistake in our script. Its four regions had 488, 402, 574 and 664.

## The choice

We kept the restarted BBR. At 0.1% the two are level, and both are near the floor: most batches lose a packet on some link, which costs a second round trip.
QUIC cost the gateway 20 to 30% more processor time and over twice the memory, with 11 links, and a gateway's limit at 100 validators is what it can send.
It would also need its own defence against floods of handshakes, and its own relays in the lab. And its controller is ours, and impolite: it ignores a queue until that overflows.

QUIC has two things in its favour. It was better at 1% lost, in three regions of four, in one run. And it needs nothing from the kernel, whereas BBR must be loaded and
allowed. So a gateway that cannot use BBR now refuses to start, and says what to run. A validator starts anyway, since what it must send promptly is small.

## Not known

- The restart depends on how Linux initialises BBR. A version that pauses more often than every eight seconds would bring the pauses back, and nothing worse.
- We did not measure a link that is really congested. A restart then probes for bandwidth as a new connection does, every eight seconds.
