# What the fixes of 0.4.0 cost

> 2027-01-10, `1acffb5f`. **A record.**

Release builds of this commit and of `6b8a55a2` took turns, on an otherwise idle machine of 32 cores, an AMD EPYC with no IFMA. Each had four validators, and the shop had SQLite.

    lantern-lab bench --validators 4 --wallets 100000 --rate 15000 --seconds 10 --seed 1
    lantern-lab merchant --validators 4 --wallets 100000 --rate 2000 --seconds 12 --kills 0
    lantern-lab treasury --validators 4 --wallets 1000 --rate 2000 --seconds 12 --at 0:run=true
    lantern-lab treasury --validators 4 --wallets 1000 --rate 2000 --seconds 12

Times are p50, p99 and the slowest, in ms. Every job that ended confirmed all, with no violation. "Cut off" is our own deadline of 85 s for the four together.

| Run | Waited for the host's CPUs, s | Payments, 15,000/s | Invoices paid, 2,000/s | Withdrawals, 2,000/s | The same with a kill |
|---|---|---|---|---|---|
| 0.3.0, run 1 | 0.18 | 14.4 / 46.6 / 82 | 115 / 232 / 260 | 315 / 496 / 541 | 332 / 795 / 910 |
| 0.4.0, run 1 | 0.25 | 14.0 / 30.0 / 36 | 123 / 279 / 303 | 340 / 778 / 883 | 361 / 975 / 1084 |
| 0.3.0, run 2 | 0.19 | 13.5 / 29.0 / 40 | 80 / 125 / 144 | 227 / 393 / 440 | 299 / 770 / 986 |
| 0.4.0, run 2 | **154** | 15.0 / 31.5 / 42 | 1049 / 1753 / 1774 | 471 / 1008 / 1087 | cut off at 31 s |
| 0.3.0, run 3 | **367** | 152 / 459 / 651 | 7602 / 9306 / 9383 | 402 / 631 / 705 | cut off at 22 s |
| 0.4.0, run 3 | **325** | 85 / 299 / 367 | 9175 / 10093 / 10177 | 680 / 1180 / 1263 | cut off at 23 s |

**Other tenants took the host's processors in the last three runs,** so this build has one clean run. In it, payments and invoices show no cost.
Withdrawals were slower in all three pairs, with a p99 of 778 ms against 496 and 393 in the clean runs. That suggests a cost, and does not establish it. Each run of payouts now makes more queries.
