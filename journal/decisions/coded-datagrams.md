# Coded datagrams beside TCP

> 2027-01-08, `4d201117`. **Holds.**

## The problem

With `f` validators dark, a batch needs every other link, so one lost packet on any of them costs all payments a round trip. On the emulator, at 1% loss, p99 was 1.3 to 1.9 s.
A trial had shown that QUIC datagrams with parity remove that wait. Its congestion control was unfit, and it took five times TCP's processor time.

## The choice

Urgent frames go in UDP with Reed-Solomon parity, while a path loses packets and is not congested. [The protocol](../../crates/net/README.md#datagrams) has the format, and [`coding`](../../crates/net/src/coding/mod.rs) the rules.

- **No QUIC.** We would have used neither its streams nor its congestion control, and its handshake would have needed a defence of its own. The keys are exported from the link's TLS session, so a
  stranger gets no answer, and a clean link opens no socket. The price is that the sealing of packets is our code. The QUIC form was not built.
- **A circuit breaker, and no controller.** Over 5% lost, a lasting queue, silence or too many repairs send everything back to TCP.
- **TCP's own counts turn it on.** Both directions code if either loses.

## The runs

Times are confirmed p99, in ms, on a busy machine. A star marks a run in which the emulator was overloaded, so its time is void. No run had a violation.

16 validators with 5 dark, at 6,000 a second on eight cores, one run each. The base is `cae86498`.

| Loss | TCP | Coded | And new links go by the others, and feeds' polls are urgent |
|---|---|---|---|
| None | 381 | | 356, with the same bytes |
| 0.1% | 533 | 463 | 385 |
| 1% | 1,344 | 402 | 348 |
| 1%: reads | 1,999 | 1,835 | 1,131 |
| 1% in bursts of four | 1,491 | 565 | |
| Blackouts of 20 ms | 827 | | 541 |

At 0.1%, a quarter of links lose nothing of their padding, and each later paid a round trip to find out. Hence the last column.

At 12,500 a second, `6608eaa0` gave 414, 2,163 and 434 at 1% on 16 cores, 574, 557 and 2,687\* in bursts, and 467 with no loss. In the run of 2,163 the load itself was 148 ms late.
On eight cores it gave 655, 430 and 479, then 680, 655 and 623, and 479. [The final code's runs](../runs/figures-before-0.3.0.md#on-an-ordinary-network) are in the manual.

100 validators with 33 dark, and one gateway at 500 a second, on 32 quiet cores:

| Loss | `182fbc00` | `9be55c77` |
|---|---|---|
| None | 434 | 496 |
| None: bytes, and the gateway's µs, for a transfer | 731; 1,479 | 725; 1,489 |
| 0.1% | | 447 |
| 1% | 1,081 | 533, 549\*, 447 |
| Bursts | 885 | 631\*, 3,146\*, 778\* |
| Blackouts | 893 | 934\* |

Random loss no longer shows there: the slowest payments spend 15 ms or less on each way, and 140 to 270 waiting for cores to verify. Bursts and blackouts are not shown to be better, and we did not trace the 3,146.

Links alone, by [`fan_out`](../../crates/net/examples/fan_out.rs), with 14.4 Mbit/s offered. The first four rows are of the code before its rests were lengthened.

| Path | TCP | With datagrams allowed |
|---|---|---|
| 10 Mbit/s, with a queue of 10; 100 ms: Mbit/s carried | 9.3; 9.5 | 9.3; 9.5 |
| 17 Mbit/s, with the same: p99 | 1,118; 173 | 1,140; 167 |
| 16 Mbit/s and 100 ms, shared: ours; the other flow's | 8.9; 5.9 | 8.6; 6.3 |
| The same with 10 ms, in which it never fell back | 13.9; 0.7 | 11.1; 3.6 |
| 25 Mbit/s and 1% lost, shared: ours | 12.6, 11.7, 11.1 | 9.5, 11.6, 11.4 |
| The same, alone: p99 | 444 | 165 |
| 17 far links with blackouts, and small batches: p99 | 719 | 545 |
| 17 Mbit/s, 100 ms and 0.1% lost: p99 over 25; 150 s | 316; 315 | **732; 478** |

## What failed

- **A link with room for the frames, and not for their parity, is worse off,** as in the last row. Each try delays frames for a second or two. Tries now come after 16, 64 and then every 256 s.
- **Coding between bursts.** With one validator behind 24 Mbit/s and 20 ms, p99 was 2,392, 11,010\* and 3,080\*, where TCP alone had 451, 639\* and 10,355\*. So a link that has overflowed now stays
  on TCP for four minutes. That gave 504, 520 and 2,327\*. A blackout in the midst of a long write also looks like an overflow.
- **Sending a repair's two copies 50 ms apart** is meant to keep one blackout from taking both. On 17 links it showed nothing: 544 before, and 545 after.
- **Small batches cost much parity,** since each has at least three shards of it, and short frames go three times. Batches of 24 KB take a third more bytes, and those of 1 KB nearly twice as many.

## Not known

Real networks, translators of addresses and IPv6 were not tried. The emulator does not reorder, and a path that does will count as lossy.
