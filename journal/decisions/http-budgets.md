# An HTTP server that strangers cannot fill

> 2027-01-02, `88edd91`. **Holds.** It was amended after [an attack on it](../incidents/attacking-the-budgets.md).

## The problem

Outside testing took 1.4 GiB of a gateway with one HTTP/2 connection whose bodies never ended, and 1.5 GiB with 1,000 half-sent
WebSocket frames, which never timed out. 4,096 idle subscriptions shut every merchant out. Each request had a limit, and nothing added them up.

The hard case is an attacker who shares an address with honest clients, as everyone does behind a carrier's NAT or on a test machine.
A share for each address then only decides who is refused with the attacker.

## The design

`crates/http` serves any router, for the gateway and for the merchant service. All that a client can make it hold is bytes of a budget or
one of a bounded number of places, and both evict: whatever has waited on its client for 250 ms gives way to a newcomer.

| Choice | The other way, and why not |
|---|---|
| The server reads each body, before the router runs | A middleware cannot see the answer leave, or close a connection. |
| Our own loop over WebSocket frames, with tungstenite's handshake and headers | Tungstenite reserves a frame's length as soon as it has the header, and keeps that buffer. One long message on each of 12,000 sockets would hold 15 GB, however promptly it was sent. |
| An answer is charged after it exists, even beyond the budget | Its size is not known before. Reserving the most, which is megabytes for a receipt, would let an address have 20 payments waiting. Refusing it would let an attacker turn a neighbour's receipt into a 429. So the overdraft is allowed, for half a second. |
| WebSockets have a budget of their own | Requests that wait for the gateway cannot be evicted, and being the smallest they always go first. They would starve a stream at the same address. |
| No connection or subscription earns a higher rank | Resending a confirmed transfer, or watching a busy account, is free. An attacker would rank all of its own, and each newcomer would be the next to go. A token gives real protection. |
| Only 1,024 streams get a ping every 100 ms | By arithmetic, 12,000 idle sockets would cost 120,000 writes a second. |

In the gateway's rules, reads, lookups and surveys had queues that were first come, first served, and surveys held replies of any size. Now
clients take turns, and whoever holds most makes room. Clients' lookups wait apart from those that payments need.

## What the first version got wrong

It passed its tests and the lab's attackers. Then we aimed other attacks at one idle gateway, from 34 MiB:

| Attack | First version | Now |
|---|---|---|
| 300 HTTP/2 connections that each ask 1,000 questions and open no window | 1,070 MiB | 264 MiB |
| The same from 1,000 addresses | 3,714 MiB | 780 MiB |
| 17,000 connections with half-sent headers | 601 MiB | 478 MiB |
| 17,000 silent WebSockets | 325 MiB | 260 MiB |

A request was charged when its task first ran, but HTTP/2 makes a thousand tasks before any runs. And each refusal was one more answer to
hold. Now a request is charged before it gets a task, and whoever overflows the line for room is hung up on. We had guessed 20 KB for a
connection, and it is 35, so the default is 12,288 connections and no longer 16,384.

## Measured

`lantern-lab bench --validators 10 --wallets 1000000 --rate 15000 --seconds 20`, on 12 cores of a busy machine, one run each.
"Before" is `0a79fc8`.

| `--abuse` | Before | After |
|---|---|---|
| none | p99 29 ms, gateway 105 MiB | p99 36 ms, gateway 143 MiB |
| `bodies` | p99 1,655 ms, gateway 3,673 MiB | p99 66 ms, gateway 224 MiB |
| `subscriptions` | 8 of 8 new merchants were not served | All 8 were, within 177 ms. p99 174 ms, gateway 363 MiB |

Every honest payment was confirmed in each run. The "after" runs also have the gateway's new flow control. Under `subscriptions` the two gateways
evicted and took 11,000 subscriptions a second, and validators' CPU for each transfer rose from 27 to 40 µs, probably for the one in a hundred
that asks for the oldest. With four validators and one gateway, a single stream carried 40,000 transfers a second at a p99 of 60 ms.

## What is left

With many addresses an attacker can fill every budget, and real memory is then about twice what is charged. The kernel's socket buffers are not charged. A subscription's or a connection's place can be churned by an attacker at the same address,
and its client must then reconnect. Nothing here was measured over TLS.
