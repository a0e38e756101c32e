# Z700: Overload more than halves goodput

> 2027-01-08, `9decd14b`. **Open.**

## How it showed

In [run 4](../runs/the-peak.md#overload-collapses), 100 validators with 33 dark were offered 500,000 transfers a second. They settled 290,000 at first, and then only 120,000.
One shard's median payment took 41 s, so P5 cannot have held. We cut the run off before its loads had written their summaries, so no promise was checked.

[The design](../../docs/design.md#p5s-bound) says that a queue is served at nearly the network's capacity. [Later runs](../runs/a-machine-for-each-validator.md) all carried what they were offered, so they do not show this mended.

## The cause

It is not known. Gateways' machines went from 11 to 57 MB/s in, and had no idle time. Wallets then took their gateways for silent, and moved.
The load shared those machines, and took two of each six cores. Gateways' long replies took up to one, and validators' feeds three quarters of one, for only 120 payments a second through the SDK.

Our guess is that subscribers moved too, and had old receipts fetched again, with certificates that refusals had made long.

## The fix

There is none. A run with the load on machines of its own would show how much of this is the product's.

## What it cost

Nothing was changed.

## Tests

**It has no test.** It showed in `scripts/many-machines` with `--set-up peak --rate 500000 --seconds 40`, on Zen 4, in a build without LTO. Faster machines or builds need a higher rate.
