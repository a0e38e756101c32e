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
