# Attacking the budgets

> 2027-01-02, `d2c9c80`. **Holds.**

A model that wrote none of the budgets, the validator's server or the HTTP server read them as an attacker, and then attacked real processes.
The network had four validators and one listed gateway with four threads, on loopback, on a busy machine. One honest wallet paid again and again, and took
3 to 6 ms in calm. Builds were unoptimised unless a line says otherwise. Each figure is from one run of about 5 s.

The budgets held memory. What broke was time, and room on a link: things that take no bytes, or that a gateway asks for on a stranger's behalf.

## What broke

| Attack | Before | After |
|---|---|---|
| One address asks 200 times a second to look at an account with 4,096 locks | No payment in 10 s | 3 ms, and 5 at most. At 2,000 a second, 30 at most |
| 400 sockets send empty WebSocket pongs | 3.4 s | 44 ms |
| 400 HTTP/2 connections send empty frames of an unknown type | 950 ms | 20 ms |
| 200 clients deliver a receipt of 229 KB, in the gateway's rules alone | 46 MB on every link at once, whose queue holds 8 MiB | 4 MB a second. A short receipt still goes within the second |
| Five addresses fill the budget with requests that wait for the server, in a small server alone | No answer in 20 s | Answered |

**Looks.** A sender freezes its own account with a long run, which costs 255 reserves once. Each look at it then brings 650 KB, with 4,096 signatures to check, from every
validator that is asked. Votes were checked apart from those, but the link's budget was shared, so the link stopped being read. The client was charged for the question only.

- A window of open looks at the gateway would have to assume the longest answer. With four validators 100 ms away, that allows about 40 looks a second.
- Cutting the list short would break a wallet's restore, which must see every lock.
- So [a validator rations long answers](../../crates/validator-rules/src/net/long_answers.rs), before it builds a look. Lists of undecided transfers draw on the same ration. And
  [the gateway](../../crates/gateway/src/engine/links.rs) drops looks and lists that it has no room for, and goes on reading.

That first mend had a hole: a frame that is dropped gives no back-pressure, so a Byzantine validator could send tiny ones as fast as they could be parsed. A link now reads at most 100 frames a millisecond.

**Empty frames.** They take no room, and Tokio lets a task make 128 reads before it must yield. One task parsed 43,000 frames in one turn, while the links that carry votes waited for the same threads.
A [connection now yields](../../crates/http/src/yielding.rs) after 2 KB. That is below TLS and both protocols, so it needs no list of cheap frames. The merchant service has the same server.

**Deliveries.** Each client had 4 MB a second, and nothing limited their sum. On loopback that hurt no payment: with an older release build and 64 addresses, payments took 26 ms at most.
But a link's queue drops its oldest frames, which may be batches, and one client's allowance was 400 MB a second with 100 validators. [All deliveries now share one rate](../../crates/gateway-rules/src/deliveries.rs).

**Requests that wait.** The budget took room back only from slow clients, since the server's work "ends by itself". But a client can choose work that takes seconds, and a newcomer waits only two. We did not
starve a real gateway this way: six addresses with payments that could not be confirmed cost the honest one 367 ms at most. But deliveries now queue, and a receipt can be padded to take 48 MiB. Keeping part
of the budget free fails against addresses that each take half of what is left. So [the heaviest client's newest request is interrupted](../../crates/net/src/budget.rs).

**Certificates.** Every waiting request got its own copy of a certificate, which a sender can stretch to 550 KB with 100 validators. Copies now share the long part.

## What held

- **Validators.** 11,000 connections in 7 s, from strangers and a Byzantine validator's key, with that validator otherwise silent. They sent frames with every flag and boundary length, pieces, bad packing,
  every kind of request cut short, and knocks that were cut, doubled, forged, half-closed or dated at the end of time. Payments took 35 ms at most, no validator passed 92 MiB, and
  afterwards every budget held nothing and no stranger had a place.
- **Pipelined requests that are never read, and endless blank lines.** 30 ms at most, with the older release build.
- **WebSocket pings.** The gateway peaked at 174 MiB. The older release build grew to 16 GB, most likely because it did not yet count a pong's overhead as unsent. That had been mended already.
- **Lists of a frozen account's transfers,** from eight addresses, tried only after the mend: 55 ms at most.
- **200 clients that fetch a receipt of 426 KB.** Payments took 51 ms, and 178 at most.
- **Rounds of reads,** in the gateway's rules alone, with 100 scripted validators, one too few of which answer. After 32 s of full rounds the process had grown by 349 MiB, and a payment took one round trip.

## Only read

Forwarded addresses are read from the end, and only as far as trusted proxies wrote them. The HTTP/2 library limits empty and tiny data frames itself. Records of conflicting votes come from the gateway's own batches, so they
hold at most 0.2 GB. We did not attack the merchant service, the payment feed, letters or the disk budget.

## What is left

- Turns on a thread are by connection. 3,000 connections of empty frames made payments take 450 ms.
- Whoever keeps asking about a frozen account uses up that gateway's ration, and so delays others' long looks and lists there.
- A receipt's JSON is written on the threads that serve the links. With 100 validators it can be 24 MB. We did not play that.
