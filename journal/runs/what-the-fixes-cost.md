# What the fixes cost a payment

> 2027-01-02, `18d5b55`. **A record.**

This compares `8fbde3f` with `18d5b55`, which has the first fix of every bug of rank 1. Each ran three times, in turn, on an otherwise idle virtual machine with 32 cores (AMD EPYC).
Every payment was confirmed, and no run broke a promise. The figures are in the order of the runs.

    lantern-lab solo --committee 100 --wallets 4000000 --rate 150000 --seconds 20 --cores 8
    lantern-lab bench --validators 10 --faulty 3:dark --wallets 4000000 --rate 70000 --seconds 20 --reads 100

| | `8fbde3f` | `18d5b55` |
|---|---|---|
| One validator at 150,000 a second: p99, ms | 117, 97, 93 | 120, 97, 104 |
| Its processor time for a transfer, µs | 25.8, 27.0, 24.5 | 27.7, 26.6, 25.8 |
| Of that, the rules' thread | 0.79, 0.90, 0.73 | 0.83, 0.85, 0.82 |
| Ten validators, three dark, at 70,000 a second: p50, ms | 89, 91, 83 | 101, 87, 84 |
| p99, ms | 397, 307, 131 | 365, 291, 266 |
| p99 of a read, ms | 520, 385, 193 | 479, 340, 332 |
| A validator's processor time for a transfer, µs | 29.0, 28.9, 27.7 | 29.7, 28.1, 27.6 |

Each median of the new code lies within the range of the old. So these runs show no cost, but they are too short and too noisy to show one of a few percent, and they have a tenth of the target's wallets.
On a disk with slower syncs, a vote also waits for [the second sync](../bugs/V3-watermark.md) of each commit.

What the fixes cost in availability is larger, and is on [each bug's page](../bugs/README.md). Above all, a validator now needs about 13 s and a quorum of the others [after a reboot](../bugs/V1-old-disk.md).
