# The check of `ad77b8da`

> 2027-01-08, `ad77b8da`. **A record.**

A model that wrote none of the product ran the outside check and the scenarios on one release build. The verdicts are model-labelled.
Every run is here, and none was repeated. They shared a 32-core machine with CI, at a median load average of about 150.

## The outside check

    scripts/check-promises lantern -seed N -excuse P8/undecided,P3/signed-twice-after-loss FLAGS

Four ran at once, with their stores in memory. **None spent money twice or lost a payment.** "Excused" counts those two checks.

| Seed | Flags | Seconds | Certified | Excused | Result |
|---|---|---|---|---|---|
| 620 | None | 416 | 155,618 | 633 and 8 | Passed |
| 621 | None | 457 | 168,415 | 652 and 10 | **Failed:** [`D40/false-gap`](#a-false-gap) 1 |
| 622 | None | 449 | 151,414 | 646 and 10 | Passed |
| 623 | None | 449 | 166,492 | 637 and 10 | Passed |
| 624 | None | 418 | 151,672 | 550 and 9 | Passed |
| 625 | `-faulty dark` | 355 | 164,888 | 596 and 0 | Passed |
| 626 | `-faulty worst` | 384 | 163,771 | 561 and 0 | Passed |
| 627 | `-faulty fickle` | 330 | 169,087 | 346 and 0 | Passed |
| 628 | `-anchor` | 409 | 100,272 | 456 and 6 | Passed |
| 629 | `-loss 1` | 437 | 153,290 | 614 and 9 | Passed |
| 630 | `-upgrade-from` a build of `8cf3c353` | 302 | 118,651 | 449 and 1 | Passed |
| 631 | `-faulty worst -acts surge,reload` | 51 | 71,626 | 74 and 0 | Passed |
| 632 | `-faulty dark -acts false-delivery,merchant-snapshot` | 23 | 4,192 | 28 and 0 | Passed |

## A false gap

With seed 621, a subscriber was told of a gap at 185.1 s. It missed none of the 17,983 payments to its account for which the record has a receipt. Those around the gap came within 1.3 s of their receipts.

At 178.0 s, during a flood, one honest validator's store was damaged. A gateway was cut off from 178.5 to 182.0 s, and the subscriber was shown nothing from then until 183 s.
At 181.6 s the other four honest validators made a checkpoint. Three had spent their budgets of 4 MiB, and at once freed most of that.

That is the shape of [K11](../bugs/K11-a-false-gap.md), which is open, and is not excused. The record has no cursors, so the cause is inferred: we could not show which stretches were lost unread, or why no sum cleared them.

## The scenarios

    lantern-lab scenario scenarios/NAME.toml --cache cache --out run --json

They ran one at a time, with their stores in memory, so they did not test a disk's speed.

| Scenario | Confirmed | p99 and slowest, ms | Violations | Result |
|---|---|---|---|---|
| `every-fault` | 1,837,293 of 1,837,293 | 7929.9 and 11171.9 | 0 | Passed |
| `dead-gateway` | 989,972 of 989,972 | 149.6 and 359.7 | 0 | Passed |
| `crashing-senders` | 179,898 of 179,898 | 43.1 and 74.5 | 0 | Passed |
| `freeze` | 1,069,202 of 1,069,202 | 8650.8 and 9995.9 | 0 | **Failed:** drained_of_capacity is 0.742, and must be at least 0.9 |
| `partition` | 1,069,124 of 1,069,124 | 10879.0 and 13568.5 | 0 | **Failed:** drained_of_capacity is 0.815, and must be at least 0.9 |
| `starved` | 1,069,305 of 1,069,305 | 7209.0 and 8720.6 | 0 | Passed |
| `worst-and-shipped` | 2,375,992 of 2,375,992 | 8323.1 and 9913.4 | 0 | Passed |

**Not run,** for lack of time: `machine-faults`, `power-cuts`, `twenty-validators` and `withheld`. So no power was cut.
