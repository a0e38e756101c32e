# The first runs at full size with one queue

> 2027-01-02, `fccea0f`. **A record.** It is of `bdb5f46`.

**The target** is 150,000 transfers a second among 40 million wallets and 100 validators, 33 of them faulty, with 99% of payments confirmed within
a second of being due. A payment is confirmed when the load has verified its receipt. We also aim for slack: half a second with 33 dark, and twice the load in reserve.

**It is met with 33 validators dark, slow or killed. It is missed with 33 that attack.** Those [hold payments up for seconds](#what-is-missed) when their attack begins, so we have
not run them at full size.

This page has the runs on many machines, all of commit `bdb5f46`. [Another](runs-on-one-machine.md) has those on one machine, and what a transfer costs.
[The lab's guide](../../crates/lab/README.md#on-many-machines) has the commands, and defines each figure. Every run's figures are in [results/many-machines.jsonl](../../docs/results/many-machines.jsonl).
The journal has [the runs that led here](half-a-second.md), and [those of older code](first-runs-on-many-machines.md).

## At full size

100 validators ran on 50 eight-core machines, and 12 gateways, each with a shard of the load, on six-core machines. They were spread over four regions, with round trips of 65 to 220 ms.
The load had 40 million wallets, 1% of senders crashing, 300 quorum reads a second, a reserve, and the shipped wallets' retries. Each row is one run. Times are p99, in ms.

| Faults | Load | Aim | Confirmed | Worst 10 s | Settled | Crashed senders' | Reads |
|---|---|---|---|---|---|---|---|
| 33 dark, with a checkpoint | 150,000/s for 110 s | 500 | **483** | 549 | 672 | 1,458 | 1,491 |
| 33 slow | 150,000/s for 30 s | 1,000 | **549** | 614 | 721 | 1,770 | 1,688 |
| A gateway and 33 validators killed at second 12 | 150,000/s for 30 s | 1,000 in the worst 10 s | 414 | **434** | 614 | 1,426 | 1,458 |
| 33 dark | 300,000/s for 20 s | 1,000 | **664** | 680 | 868 | 1,868 | 1,835 |
| 25 dark, and an 8 s partition | 150,000/s for 50 s | None over 16 s | 9,962, and the slowest **15,857** | 11,403 | 10,486 | 11,272 | 13,369 |

Every payment was confirmed. After the partition, p99 was under a second again within 11 s of its end, against an aim of 20.
With 33 dark we also aimed to settle within 1 s, finish crashed senders' transfers within 3 s, and read within 1.5 s. Three of these results have almost no margin: 483 ms,
the reads' 1,491 ms, and the slowest payment after the partition.

**The run with kills was not checked to its end.** We stopped the surviving validators while the killed ones were still catching up, so 66 of the 100 final ledgers were never compared.
The other four runs were checked in full, and broke no promise.

Two things have changed since. That code had [a rare deadlock](half-a-second.md#a-deadlock), which these runs did not meet. And the lab's references were then timestamps, and are now random:
gateways could pack away about 12 of each transfer's 144 bytes that real traffic would not let them.

The machines were virtual and shared. With 33 dark, the median one lost 4.5% of its time to other tenants, and the worst 31%. The same bytes with no protocol (`lantern-lab floor`),
on the same machines just before, had a p99 of 320 ms. So the protocol's p99 is 1.5 times the floor's. A validator used 10.1 µs of CPU for each transfer, or 1.5 cores, and at most
4,298 MiB of memory. All gateways together used 46 µs, or 7 cores. These loads use streams: [wallets that each make a request](runs-on-one-machine.md#one-gateway-with-real-wallets) cost more.

![33 dark](../images/target-dark.svg)

![A gateway and 33 validators killed](../images/target-kills.svg)

![A partition](../images/target-partition.svg)

### Where the time goes

With 33 dark, the average payment spends 184 of its 284 ms on the round trip to the farthest validator, and 54 waiting for its batch. The slowest 1% wait 234 ms in the gateway. We take those to be
busy senders' payments and money that is spent as it arrives, which must each wait for an earlier batch.

![Each stage's share](../images/target-stages.svg)

## What is missed

We go to full size only with what has passed at *third size*: the same 100 validators on three-core machines, with four gateways, 6 million wallets and 50,000 transfers a second.

| At third size | p50, ms | p99, ms | Aim |
|---|---|---|---|
| `33:worst`, for 25 s | 365 | **2,982** | 1,000 |
| `33:worst` with `--abuse direct` at a third of its rate, for 15 s | 2,949 | **6,881** | 1,000 |

Every payment was confirmed, and no promise broke. With `33:worst` alone the harm is all in the first nine seconds, and then each second's p99 is about 0.5 s. In those seconds the Byzantine
validators spend their credit and fill their peers' buffers, and the slowest tenth of payments wait 272 ms for a validator to begin verifying, and 674 ms in the gateway's queue. The attackers share their
machines with honest validators, and their floods are not scaled down with those machines, so full size may be kinder. We have not shown that.

![33 of the worst](../images/third-worst.svg)

## On an ordinary network

The machines above carry packets of 60,000 bytes, and lose almost none. Independent operators will have the internet. So these runs had packets of 1,500 bytes, of which each machine lost some.
They had 16 validators with 5 dark on four-core machines, 4 gateways on eight-core ones, 2 million wallets and 50,000 transfers a second, which loads each link as the target does.

| Lost | p50, ms | p99, ms | Aim |
|---|---|---|---|
| 0.1%, three runs of 30 s | 291, 291, 291 | **565, 582, 565** | 650 |
| 1%, one run of 25 s | 475 | 1,901 | None |

[The journal](../decisions/links-that-lose-packets.md) compares the transports that we tried.
