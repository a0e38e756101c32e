# Pulses

> 2027-01-08, `3a9c9732`. **Holds.** Only the design that was chosen was built. The machine was shared, and often very busy.

## The problem

A gateway that hung or was cut off cost each SDK payment 5 s. And half of all payments began at a far gateway, since the account's hash chose it.

## The options

| Option | Verdict |
|---|---|
| Copy a transfer after a few round trips with no receipt | A backlog looks the same, so every waiting wallet would copy. |
| A gateway with no quorum refuses what it holds | In an outage all would drop their queues, and wallets would go round them. |
| **Ask a question that no queue holds up, and copy only from an ailing gateway to a ready one** | Chosen. [The protocol](../../docs/protocol.md#pulses) has the rules. |
| Pay through the nearest gateway | Noise would part two devices in one room. |
| **Use the hash among those within 40 ms of the nearest** | Chosen. |

A new client has measured nothing, and a far gateway's first answer takes 440 ms. But a hung process's system still accepts connections. So the Rust SDK times the connection, and passes over a near, hung gateway after about 100 ms.
TypeScript cannot see connections, and waits for another gateway's answer.

## The figures

On the emulator: 16 validators, 12,500 payments a second, gateways in Europe and Asia, and 100 SDK payments a second, each from a new client. Four validators are dark beside a fault, and otherwise five. Times are in ms, one for each run.

| | Before | With pulses |
|---|---|---|
| Hung gateway: the SDK's worst 10 s | 5,898 | 885, 868, 918 |
| Cut-off gateway: the same | 5,964 | 893, 893, 893 |
| No fault, which shows the choice of near gateways alone: the SDK's p99, and the streams' | 819 and 446, at `f2658f26` | 557 and 598; 402 and 385 |

Four more runs of this code overloaded the emulator, and are void. Three with a hung gateway gave 1,040, 1,098 and 1,163. One with a cut gave 26,477, while the load itself was 19 s late.
Two of an earlier build were void too, at 5,636 and 1,213.

## Why the load's own streams stalled

We guessed that siblings passed transfers to the hung gateway. But the stall stayed at 5,243 ms with a cut-off gateway and next to nothing passed.
The lab hung up on the *healthy* gateway. It counted 400 ms of silence in whole messages, where the SDK counts bytes, and one bundle takes longer than that over an idle, far connection.
Counting bytes took the streams' worst 10 s to 2,196 to 2,458 ms.

That still misses a second. In the one run that we traced, the gateway's slowest hundredth took 443 ms, and transfers settled ahead of their receipts. So the rest is probably TCP's slow start, as one connection takes on 6,250 receipts a second across 220 ms. We did not test that.

## Storms

| Scenario | Batched for each confirmed (at most 1.25) | Drain (at least 0.9) | Slowest, in s (at most 16) |
|---|---|---|---|
| `freeze` | 1.07; 1.10 | 1.37, on a machine too slow to count; **0.86** | 11.3; 10.2 |
| `partition`, before the lab counted bytes | **1.27** | **0.70** | **20.6** |
| `partition` | 1.19 | **0.86** | **20.7** |
| `partition`, without pulses | **1.33; 1.41** | **0.81; 0.31** | **22.2; 58.6** |

So no storm came back, but both still miss a limit ([J19](../bugs/J19-slow-drains.md)). All but one run of `partition` were given a capacity of 60,000, and did not measure it. `split` was not run to its end. Its wallets take no pulses.

## What it costs

- Devices in different regions no longer meet at one gateway, unless they set their detour. Nor may two in one place, if a gateway lies just at the 40 ms, or one loses a pulse.
- A new client opens a connection to every gateway in its list, and a payment takes about two more small requests.
- A gateway that answers its pulse and sits on transfers still costs 5 s each time. It can also draw senders by answering from nearby.
- A new folder still waits up to 5 s for a hung gateway to show its locks.

## A near gateway, or the same one

2027-01-08. We keep the near one. Nothing new was run: the latencies are those above, and the rest is arithmetic.

Rivals from two gateways split the votes only if each reaches some validator first. So they must leave within the one-way delay between those gateways, in either order: a window of at most 220 ms between Europe and Asia.

| First gateway | The SDK's p99, in ms | Contests of an owner with two devices in two regions |
|---|---|---|
| By the hash alone | 819 | None, while that gateway is well |
| **By the hash among the near** | 557 and 598 | With `k` independent payments a day from each, at most `k² × 0.22 / 86,400` a day. That is one in 11 years at 10, and one in 39 days at 100. |

The first costs half of all payers about a quarter of a second on every payment. The second costs a few owners, rarely, [about 6 s](../runs/what-thawing-cost.md#thawing), the larger rival and a reserve.
Programs that pay on the hour are not independent. They should set the detour, or share one treasury.

No design serves both in full. To learn of a far device's rival before sending takes a round trip to a common place, which is the very delay that the near gateway saves.
A wallet could go back to the hash once its account has thawed. That prevents no first contest, and slows that owner for good, so it was not built.
