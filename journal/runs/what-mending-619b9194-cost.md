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
