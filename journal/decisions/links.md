# Links

> 2027-01-01, `ec085a0`. **Partly holds.** The keys, the heartbeats and the queues are as described. Congestion control is [no longer left to the
> operator](links-that-lose-packets.md), and only a gateway's link gets the wide receive window.

## One key for votes and for TLS
A link must be pinned to a committee key. Self-signed certificates would bring X.509, names and expiry, all to be ignored.
Raw public keys (RFC 7250) bring none. The obstacle was that our keys sign only `length(domain) || domain || message`, and
we did not want a way round that. None was needed. What TLS 1.3 signs begins with 64 spaces, and a space is 32. So it is
already a message under the domain of 32 spaces, which no statement of the protocol has.

## Finding a dead connection
A partition is silent, and TCP doubles its wait at each retry, so a healed link can stay useless for as long as it was cut.
Kernel keep-alives see neither a paused process nor a proxy that stopped forwarding. So each side sends an empty frame after a
second with nothing to say, four seconds of silence end the connection, and the dialer pauses for at most half a second.

## Dropping, not waiting
Every request is safe to repeat. So a full queue drops its oldest frames, and one slow validator cannot hold up a broadcast.

## A wrong guess
rustls grows its read buffer 4 KiB at a time, so we put a 64 KiB buffer under it, expecting to save most of the system calls
for a batch. Then we measured the receiving thread's CPU for a 108 KB frame, on loopback, on a busy machine, alternating:

| | µs a frame |
|---|---|
| with the buffer | 73, 78, 73 |
| without | 76, 65, 61 |

It saved nothing, so it went. Either way receiving is about 0.1 µs a transfer, beside 5 µs for the signature.

## A costlier wrong guess: leaving the window to the kernel
We left socket buffers alone, since setting one turns off the kernel's own tuning, and by arithmetic its ceiling was ample.
With 33 of 100 dark we then missed the target by seconds, and [blamed the processors](vouching.md). Once those had slack, it
still missed. The gateways' metrics showed why. Each second a *different* validator was one to three seconds late, and only
for *one* gateway. `ss` showed such a link with megabytes unsent and a receive window stuck near 75 KB. With everyone up that
goes unseen. With exactly a quorum, all 804 links must work.

We reproduced it with no protocol: links of 220 ms, each sent 150 KB every 80 ms, with bursts, for 20 s. The figure is the
time until every link has acknowledged, as p50 and p99 in ms. The first row has 45 links, as two runs; the second has 15.

| MTU | BBR, kernel's window | BBR, 4 MiB | CUBIC, kernel's window | CUBIC, 4 MiB |
|---|---|---|---|---|
| 60,000, as on our rented machines | over 10,000 | 248, 512 and 254, 522 | over 10,000 | 235, 335 and 235, 336 |
| 1,500 | 235, 607 | 233, 605 | 230, 1,127 | 230, 1,202 |

So the stall seems to need large packets, and the internet's may not show it. Our links here were a delay line on one machine. A validator now asks for 4 MiB, if the kernel
will grant it. BBR's p99 is two round trips, probably because each link drains itself every ten seconds to measure its delay,
and among 67 links some link always is. CUBIC has no such pause, but it forgets its window when idle, and its p99 is its first
seconds. We left that choice to the operator. The padding still earns its place: without it, BBR's p99 at 1,500 was 1,037.
