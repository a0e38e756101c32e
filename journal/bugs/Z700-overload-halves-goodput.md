# Z700: Overload more than halves goodput

> 2027-01-08, `9decd14b`. **Open.**

## How it showed

In [run 4](../runs/the-peak.md#overload-collapses), 100 validators with 33 dark were offered 500,000 transfers a second. They settled 290,000 at first, and then only 120,000.
One shard's median payment took 41 s, so P5 cannot have held. We cut the run off before its loads had written their summaries, so no promise was checked.

[The design](../../docs/design.md#p5s-bound) says that a queue is served at nearly the network's capacity. [Later runs](../runs/a-machine-for-each-validator.md) all carried what they were offered, so they do not show this mended.

## The cause

It is not known. Gateways' machines went from 11 to 57 MB/s in, and had no idle time. Wallets then took their gateways for silent, and moved.
The load shared those machines, and took two of each six cores. Gateways' long replies took up to one, and validators' feeds three quarters of one, for only 120 payments a second through the SDK.

We found one cause, in the lab. Each turn of its loop sent every row that was due, but read receipts for only 5 ms. When it was short of cores, turns grew to a second, and it sent again what had long been confirmed.
That fits the silent gateways and the long replies. But it hardly lowered what validators settled on one machine, so it is not shown to be all.

A backlog also costs gateways more for each transfer. Most go through a sibling, and every copy's signature is checked. That was not measured by itself.

The same signs were later traced to [the payment feed](Z3501-the-feed-collapses.md), which is mended. This stays open until the run has been repeated.

## The fix

Since `f9f661e3`, the loop reads for as long as it sends. Nothing in the product was changed. With four gateways and the load on three cores, offered 165,000 a second for 6 s, one run each gave:

| | Receipts a second meanwhile | Sent again | p99, s |
|---|---|---|---|
| Before | 5,000 | 327,874 | 15.2 |
| Reading for as long as it sent | 37,000 | 0 | 8.3 |
| That, and at most 5 ms of rows in a turn, as shipped | 99,000 | 0 | 4.1 |

We also overloaded validators: five live ones on one core, with `--wan` and 1% crashing, for ten seconds. Offered 24,000 a second, they confirmed 14,300 and 18,800 from the third second on. Offered 44,000, they confirmed 17,600 and 16,000.
That shows no loss, but the machine was too noisy to rule out a tenth. Before [Z701's fix](Z701-unconfirmed-after-overload.md), one run at 44,000 confirmed 12,500.

## What it cost

A load that is short of cores falls further behind, which `load_lag_ms` shows.

## Tests

`twice_the_capacity_for_ten_seconds_costs_under_a_tenth_of_goodput`, in `crates/gateway-rules/tests/gateway/siblings.rs`, passes. It has the gateways' rules, and not their processor time.
**No test shows the collapse,** or covers the lab's loop. It showed in `scripts/many-machines` with `--set-up peak --rate 500000 --seconds 40`, on Zen 4, in a build without LTO. Faster machines or builds need a higher rate.

**What is left.** Overload may more than halve goodput when gateways are short of cores. Offered 500,000 transfers a second, 100 validators fell from 290,000 to 120,000. A fault in the lab's load has since been mended, but that run has not been repeated.

**What a user can do.** Keep the load under [what the machines carry](../runs/figures-before-0.3.0.md#the-peak).

Gateways now [turn away the excess](../decisions/overload.md#real-processes). On one core, at three times their capacity, that costs a third of their goodput, and nearly all the rest is timely.

The fall that outlasted the load was refused wallets coming back twice a second, and [is mended](../decisions/gateways-beside-slow-machines.md#gateways-that-are-short-of-cores). `those_that_an_overload_leaves_outside_a_full_queue_come_back_seldom` covers it.
