# What mending `619b9194` cost

> 2027-01-09, `39d81494`. **A record.**

The two builds ran in turn, three times each, on an idle machine with 32 AMD EPYC cores.

    lantern-lab bench --validators 10 --faulty 3:dark --wallets 1000000 --rate 50000 --seconds 15 --out run

Each run confirmed all 750,000 payments, and its record held. The last row is the mean of 100 calls of `lantern pay --id`, on `lantern localnet`.

| | `619b9194` | `39d81494` |
|---|---|---|
| p50 until confirmed, ms | 64, 61, 67 | 60, 64, 67 |
| p99, ms | 154, 120, 128 | 123, 137, 141 |
| A validator's µs for a transfer | 28.4, 27.8, 29.3 | 27.2, 28.7, 29.8 |
| A link's bytes for a transfer | 92.9, 92.9, 92.9 | 92.9, 92.9, 92.9 |
| One `lantern pay`, ms | 64, 64, 68 | 60, 67, 68 |

Every difference is within the noise. These runs have no anchor, vault, merchant service, TypeScript or large outbox, and each of those gained a little work that is not measured.

The real costs are in availability, and each bug's page has its own. The largest are these:

- With no anchors, a mass reboot beside one dark validator waits for it, or for operators.
- A validator whose vault is away stops voting at its disk budget.
- A treasury that resumes after a possible loss, even a reboot, spends a reserve on a new lane.
- An expired payment blocks its wallet until its owner cancels it.

## Shops and exchanges, at `6d0a7fdf`

The method is the same. Every run paid each of its 20,000 invoices or withdrawals once.

    lantern-lab merchant --validators 4 --wallets 100000 --seconds 10 --kills 0 --out shop
    lantern-lab treasury --validators 4 --wallets 1000 --seconds 10 --out exchange

| | `619b9194` | `6d0a7fdf` |
|---|---|---|
| An invoice's payment is confirmed: p99, ms | 23, 16, 15 | 15, 19, 16 |
| Its webhook comes: p99, ms | 311, 180, 186 | 186, 193, 182 |
| The service's µs for an invoice | 818, 812, 844 | 810, 854, 828 |
| A withdrawal is accepted: p99, ms | 348, 389, 283 | 201, 244, 186 |
| Its webhook comes: p99, ms | 631, 705, 836 | 623, 770, 688 |
| Processor seconds for both, and for the bench above | 362, 362, 364 | 354, 370, 365 |

Nothing is measurably slower. The books were in SQLite, and the validators had no anchors.

## Anchors and outages, at `06b4fccd`

The method is the same. The first two rows are the bench above with `--anchor`, on a PostgreSQL on that machine. Our command cut off its summary, so each figure is the median of seconds 2 to 7.
The others are `lantern-lab scenario` on the unchanged files.

| | `619b9194` | `06b4fccd` |
|---|---|---|
| With anchors: p50, ms | 62, 67, 65 | 67, 70, 66 |
| With anchors: p99, ms | 104, 105, 102 | 136, 115, 107 |
| `freeze`: load, of capacity | 1.00, 0.96, 0.94 | 0.89, 0.96, 0.90 |
| `freeze`: the slowest payment, s (limit 16) | 21.9, 19.8, 17.8 | 20.5, 22.8, 19.0 |
| `freeze`: drain, of capacity (limit 0.9) | 1.01, 0.95, 0.98 | 0.89, 0.99, 0.91 |
| `partition`: load, of capacity | 1.00, 1.38, 1.00 | 1.00, 1.02, 1.02 |
| `partition`: the slowest payment, s (limit 16) | 19.9, 23.0, 21.7 | 23.7, 20.0, 21.3 |
| `partition`: drain, of capacity (limit 0.9) | 0.86, 1.06, 0.78 | 0.75, 0.88, 0.81 |

With anchors the p99 may have risen by a tenth. The worst run's machine was also short of its host's processors.

**`freeze`, `partition` and `split` failed in every run of both builds.** The first two hold only up to a load of 0.7, so this machine is too slow for them. In every `split`, some payment was never confirmed, which is [Z701](../bugs/Z701-unconfirmed-after-overload.md)'s symptom. We did not keep those records.
