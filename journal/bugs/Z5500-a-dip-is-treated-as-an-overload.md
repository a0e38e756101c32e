# Z5500: A dip of a few seconds in one validator is treated as an overload, so payments wait twice as long, or more

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model that measured the limits of 0.3.0.

W --steal 0:80:10:50, at 40,000
    dip:   W --trial drag=28000 --pause 4:0.7 --pause 5:0.7 --pause 6:0.7, at 24,000
    short: W --trial drag=44000 --pause 4:0.4 --pause 5:0.4, at 24,000

The first lacked 15% of capacity, and looked like the full-size runs. The median was 1,098 and p99 14,287. Of the slowest hundredth's time, 12,663 was outside the trace. **98.6% of those payments had been turned away as `overloaded`.** That is probably the untraced time at full size too (argued).

**Cause**, as read: `Overload::tick`, in `gateway-rules/src/overload.rs`. Two seconds with few receipts begin an overload, even if the load has not risen. It ends only when receipts match new transfers. So any shortfall keeps it on, though an excess under a quarter is meant to be queued. Meanwhile `lets_in` refuses those who come back, and admits newer ones.

**Cure tried:** `shed_peak=10` compares the load with the best second of the last ten.

| | Shipped | `shed_peak=10` |
|---|---|---|
| Dip: p99 | 5,571; 7,144; 6,947 | **3,277; 3,703; 5,046** |
| 18% short for 15 s: p99 | 14,942; 15,336; 12,452 | 6,160; 11,403; 5,046 |
| The same: thousands of receipts a second within 2 s | 17.1; 19.8; 16.5 | **15.6; 12.7; 12.2** |
| Twice a capacity of 10,000: the same | 8.7; 9.1; 9.8 | **6.8; 6.8;** 9.8 |

So it mends a dip, and costs timely receipts in a lasting overload. With no shedding, one run of the second row gave 4,719. No policy gives a second while capacity is short.

These runs are of ten cores of a busy machine. `slow.py` is the tester's rig, which takes slices of a core from validator 0 of the lab. `W` is a wide-area scenario under it, `S` is `solo` at 150,000 a second, and `A` is seven validators of which two are `worst`. The switches were a trial patch.

## At full size, where it was called Z5700

It is Z5500, at full size. In run 9004, one machine was short of time for about five seconds. Its votes took under a second, and the backlog peaked at 1.1 s of the load.
Yet p99 was 3.7, 5.2 and 4.3 s in three of those seconds, and 262,000 transfers were sent again. The two runs under attack had one such spell each, and gateways had refused 26,000 and 33,000 as `overloaded` by second 32.
In each of the three, most other seconds had a p99 under 900 ms. The network had no lasting shortfall. 0.2.0 has no such rule, but it may also have met no such hiccup.

**On one machine, with the same dip for both, it is a regression.** One validator of a bare quorum lost nine tenths of its core for 4 s. Each build ran three times, with its own lab and defaults, and not in turn.

    slow.py --out o --cores 0 --others 1-9 --steal 0:90:10:50:4:8 -- lantern-lab scenario wide.toml

| Times in ms | 0.2.0 | 0.3.0 |
|---|---|---|
| p99 | 2,982; 3,179; 3,179 | 6,292; 8,782; 8,520 |
| The slowest | 4,121; 4,250; 4,430 | 7,359; 10,699; 11,130 |

## The fix

New transfers are compared with the best of the last five seconds, and must have doubled the backlog. [The decision](../decisions/dips.md) has the figures: p99 after that dip of 4 s was halved, and nobody was refused.

**What it cost.** An overload is shed a second later, or about seven if it is the network that has become slower.

**Tests.** `a_dip_of_five_seconds_is_no_overload` and `a_dip_that_lasts_is_one`, in `gateway-rules/tests/gateway/shedding.rs`.
