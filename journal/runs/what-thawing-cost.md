# What thawing cost, and what older programs make of it

> 2027-01-08, `10b4bf1b`. **A record.**

Payments cost what they did in `8cf3c353`. Withdrawals are slower, and a run of them takes 2.5 times the CPU. An account thaws within the aim of 10 s, on loopback.

The timings are of release builds, on otherwise idle virtual machines with 32 cores (AMD EPYC). The builds took turns, three times each, and `bench` and `solo` drew a new seed each time.
Every payment was confirmed, and no run broke a promise. Figures are in the order of the runs, and times are in ms. The runs are short, and have no distance between the nodes.

## Payments

    lantern-lab bench --validators 7 --faulty 2:dark --wallets 100000 --rate 10000 --seconds 10
    lantern-lab solo --committee 100 --wallets 200000 --rate 100000 --seconds 8 --cores 8

| | `8cf3c353` | `635bbfac` |
|---|---|---|
| `bench`: `confirm_ms` p50 | 15.8, 15.7, 16.4 | 15.3, 16.3, 15.5 |
| p99 | 41.0, 28.5, 31.3 | 27.4, 31.0, 28.5 |
| `validator_cpu_us` | 52.4, 51.7, 54.3 | 51.0, 54.4, 52.4 |
| `rules_cpu_us` | 4.32, 4.41, 4.70 | 4.31, 4.72, 4.50 |
| `solo`: `confirm_ms` p50 | 48.2, 48.2, 49.2 | 48.2, 49.2, 48.7 |
| p99 | 86.1, 84.0, 88.1 | 87.1, 84.0, 86.1 |
| `validator_cpu_us` | 27.1, 27.8, 29.5 | 27.0, 30.6, 28.2 |
| `rules_cpu_us` | 0.96, 0.95, 1.05 | 0.90, 1.20, 1.07 |

The ranges overlap in every row.

## Withdrawals

Each run uses SQLite, and kills the service once.

    lantern-lab treasury --validators 4 --wallets 1000 --rate R --seconds 8

| R | | `8cf3c353` | `635bbfac` |
|---|---|---|---|
| 1,000 | `accept_ms` p50 | 10, 10, 14 | 14, 20, 18 |
| | `confirm_ms` p50 | 106, 109, 121 | 122, 156, 148 |
| | p99 | 438, 348, 373 | 455, 614, 606 |
| 2,000 | `accept_ms` p50 | 25, 32, 32 | 44, 64, 58 |
| | `confirm_ms` p50 | 209, 248, 258 | 590, 836, 688 |
| | p99 | 524, 811, 598 | 2,015, 3,244, 2,687 |

A second machine then ran the default, 2,000 a second for 30 s. `d3de2f36` is the last commit before [the treasury learnt of lanes](../decisions/the-treasury-across-lanes.md), and began to read each recipient.

    lantern-lab treasury --validators 4 --wallets 1000

| | `d3de2f36` | `10b4bf1b` |
|---|---|---|
| `accept_ms` p50 | 45, 39, 37 | 62, 48, 57 |
| `confirm_ms` p50 | 311, 279, 266 | 406, 328, 377 |
| p99 | 975, 705, 598 | 1,409, 1,065, 1,229 |
| CPU seconds, of the whole machine | 89, 83, 85 | 226, 211, 209 |

So each withdrawal costs about 2 ms more of CPU, summed over the service, the nodes and the lab. The quorum read is the likely cause, but no run had it switched off.
Why the short runs were worse than the long ones is not known: the commit and the machine differed too.

## Thawing

These ran on `635bbfac`, each with and without `--two-devices 20`. The column for seven without it is under [Payments](#payments).

    lantern-lab bench --validators 7 --faulty 2:dark --wallets 100000 --rate 10000 --seconds 10
    lantern-lab bench --validators 31 --faulty 10:dark --wallets 100000 --rate 2000 --seconds 10

| | 7, with | 31, without | 31, with |
|---|---|---|---|
| Owners that opened a lane, of 200 | 21, 23, 26 | | 39, 59, 55 |
| `thaw_ms` p50 | 128, 131, 133 | | 174, 201, 186 |
| p99 | 5,177, 5,309, 5,309 | | 5,702, 5,636, 6,029 |
| The longest | 5,546, 5,330, 6,253 | | 6,372, 5,912, 6,932 |
| Others' `confirm_ms` p50 | 15.9, 17.2, 16.3 | 16.9, 16.9, 16.9 | 19.5, 20.3, 20.5 |
| p99 | 30.5, 32.8, 32.0 | 26.2, 27.7, 26.2 | 34.9, 36.4, 36.4 |
| `validator_cpu_us` | 55.2, 60.6, 57.7 | 199, 195, 191 | 231, 229, 235 |
| `rules_cpu_us` | 5.44, 6.21, 5.81 | 23.4, 22.8, 22.8 | 30.7, 31.3, 31.7 |

Most owners opened no lane, so the p50 says nothing of thawing. None stayed frozen, and none left more behind than the larger rival and a reserve.
Other payments' p99 rose by about 3 ms among seven, and by 9 ms, or a third, among 31.

## Older programs

These are outcomes, on four validators as real processes. The old programs are a release build of `8cf3c353`, and the new ones debug builds.

**On a new network.** Two TypeScript wallets with one key paid at once, through two gateways that were each 80 ms from half of the validators. Both payments were `contested`, and the next one thawed the account and was paid.
That ran once on `bab063bd` and twice on `10b4bf1b`. The first script had wrong routes for the receipt, the refund and the statement, and only the last posted a receipt and let an invoice expire.

| Program | Outcome |
|---|---|
| The new TypeScript wallet, after a link's payment has timed out and the link has expired | `sync` does not send it, and the balance stays whole. |
| The payee's new `lantern history` | It adds up, lists both rivals as undecided, and exits with 0. |
| The payee's old `lantern history` | Its rows and balance are right. It says `INCOMPLETE`, and exits with 3. |
| The old shop | The rivals' invoices stay open, and the one paid from the new lane is `paid`. The receipt that it serves verifies in both builds. Its refund to that customer is confirmed, its statement equals its balance, and an unpaid invoice expires. |
| Its `POST /v1/receipts`, with that receipt | Status 503 after 30 s, though the invoice is paid. |
| The old `lantern pay`, from another account | Paid. |
| The old `lantern balance` of the thawed account | The amount is right. But it says that the account cannot send, perhaps for ever, **which is false.** |
| The old `lantern genesis verify`, on a new ceremony's folder | It refuses: "its epoch has been changed". The new one accepts both that and an old ceremony's. |

**A rolling upgrade.** The old build founded a localnet with two gateways, an indexer and a shop. Two wallets paid invoices without a pause, and each process was replaced in the changelog's order:
the gateways, the indexer, the validators, the shop, and then one of the wallets. About 20 invoices were paid after each step.

| To | Invoices | Paid, exactly | `lantern pay` failed | In the indexer | In the shop's books |
|---|---|---|---|---|---|
| `bab063bd` | 220 | 220 | 0 | 220 | 220 |
| `10b4bf1b` | 224 | 224 | 0 | 224 | 224 |

All three wallets' histories added up, the upgraded wallet still knew its first `--id`, and `lantern audit` found the genesis supply.
