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

The same runs were made again of `7205c69`, which also has the fixes of rank 2. Again every payment was confirmed, and no run broke a promise.

| | `8fbde3f` | `7205c69` |
|---|---|---|
| One validator at 150,000 a second: p99, ms | 109, 91, 108 | 106, 89, 106 |
| Its processor time for a transfer, µs | 24.8, 26.1, 27.2 | 25.9, 25.3, 27.2 |
| Of that, the rules' thread | 0.80, 0.80, 0.88 | 0.82, 0.81, 0.90 |
| Ten validators, three dark, at 70,000 a second: p50, ms | 85, 87, 87 | 86, 87, 96 |
| p99, ms | 279, 303, 303 | 274, 324, 389 |
| p99 of a read, ms | 356, 422, 389 | 377, 418, 541 |
| A validator's processor time for a transfer, µs | 27.8, 28.4, 28.5 | 28.4, 28.4, 30.0 |

Among ten validators the median p99 is 7% higher, and above the old range. The other medians are within theirs. In the new code's third run the machine waited 27 s for its host's processors, and in no other run over 6 s.

They were made a third time of `b06349c`, which has the fixes of rank 3 and [Z14](../bugs/Z14-late-among-a-hundred.md)'s, with one more command, in which 100 validators share the machine. Every payment was confirmed, and no run broke a promise.

    lantern-lab bench --validators 100 --wallets 100000 --rate 2000 --seconds 15 --reads 5

| | `8fbde3f` | `b06349c` |
|---|---|---|
| One validator at 150,000 a second: p99, ms | 106, 98, 88 | 100, 87, 100 |
| Its processor time for a transfer, µs | 26.5, 25.0, 23.9 | 25.0, 24.2, 27.7 |
| Ten validators, three dark, at 70,000 a second: p50, ms | 86, 84, 83 | 87, 82, 85 |
| p99, ms | 348, 205, 299 | 356, 176, 133 |
| p99 of a read, ms | 414, 291, 414 | 455, 236, 193 |
| A validator's processor time for a transfer, µs | 28.0, 27.4, 26.6 | 28.6, 27.0, 28.6 |
| A hundred validators at 2,000 a second: p50, ms | 186, 174, 174 | 244, 184, 219 |
| p99, ms | 336, 303, 303 | 442, 328, 381 |
| p50 of a read, ms | 430, 418, 410 | 606, 475, 549 |
| A validator's processor time for a transfer, µs | 122, 121, 122 | 116, 120, 116 |

**Among a hundred validators that share a machine, the median payment takes 26% longer, and the median read 31%.** Gateways now send busy validators fewer batches, which should explain the first. In the new code's first and third runs the machine also waited 23 and 10 s
for its host's processors, and in no other over 3 s. In its second run the two costs were 6% and 14%. Among ten validators, processor time is 4% higher. The other medians are within the old range, or below it.

Last, all three were made of `dce7b7c`, which is the code that ships. Every payment was confirmed, and no run broke a promise.

| | `8fbde3f` | `dce7b7c` |
|---|---|---|
| One validator at 150,000 a second: p99, ms | 122, 107, 108 | 106, 108, 112 |
| Its processor time for a transfer, µs | 28.3, 26.8, 25.6 | 27.9, 27.0, 25.9 |
| Ten validators, three dark, at 70,000 a second: p50, ms | 101, 86, 87 | 91, 86, 90 |
| p99, ms | 516, 203, 219 | 217, 287, 361 |
| p99 of a read, ms | 795, 279, 311 | 307, 369, 500 |
| A validator's processor time for a transfer, µs | 30.6, 28.4, 29.1 | 29.3, 28.2, 28.5 |
| A hundred validators at 2,000 a second: p50, ms | 967, 225, 225 | 328, 197, 199 |
| p99, ms | 2,425, 516, 402 | 614, 352, 344 |
| p50 of a read, ms | 1,999, 533, 541 | 672, 508, 496 |
| A validator's processor time for a transfer, µs | 116, 118, 116 | 110, 119, 119 |
| How long the machine waited for its host's processors, s | 98, 30, 31 | 71, 3, 3 |

This time it was the old code that waited more for the host, and among a hundred validators it was the slower. So that figure follows the host's load, and **these runs do not show that the cost has gone.**
The quiet runs of the two sets are the fairest to compare, though they were on different machines. Their median payments took 174 to 186 ms before the fixes, and 184 to 199 after. Reads took 410 to 430 ms, and 475 to 508.

What the fixes cost in availability is larger, and is on [each bug's page](../bugs/README.md). Above all, a validator now needs about 13 s and a quorum of the others [after a reboot](../bugs/V1-old-disk.md).

## All the costs, as of `8cf3c353`

| What | The cost |
|---|---|
| 100 validators on one machine, at 2,000 transfers a second | In one set of three runs, the median payment took [26% longer](../../journal/runs/what-the-fixes-cost.md) (174 to 219 ms), and the median read 31%. The runs were short and noisy, and a later set went the other way. The quiet runs of both suggest about 10% and 20% |
| Ten validators at 70,000 a second, or one at 150,000 | No cost stands out from the noise. Among ten, a transfer took from 2% less processor time to 4% more |
| A validator's disk | [Two syncs](../../journal/bugs/V3-watermark.md) for each commit, where there was one. The default budget is 17 GiB, up from 10 |
| A validator's reboot | It votes again after [about 13 s](../../journal/bugs/V1-old-disk.md), and only once a quorum of the others has answered. If most reboot together, payments stop for 16 to 19 s, so [one fault scenario now fails](../../journal/bugs/Z200-power-cuts-in-quick-succession.md) |
| A reboot with a full disk | If it lacks an entry of a peer that has reported, it may [not vote until it has room](../../journal/bugs/Z262-a-prompt-report-that-cannot-be-followed.md#what-it-cost). If over `f` wait so, or are down, payments stop until then |
| The merchant service | A withdrawal takes [about 0.1 s longer](../../journal/bugs/M4-restore-forgets-what-was-acknowledged.md), and a reboot can halt payouts until an operator resumes them |
| Wallets | Payments with ids, outside a payout, take [a round trip each](../../journal/bugs/Z42-a-pending-row-pays-again.md) |
| A wallet that is new, restored or behind | It [waits 2 to 5 s](../../journal/bugs/Z186-a-lock-that-one-validator-holds.md#what-it-cost) for a silent gateway, and then needs a timeout of 4 s or more (over 4 s in TypeScript). Behind one, the command paid in 4.8 s, where it took 3.0 |
| A gateway | With 100 validators, one client may ask for [unverified account information](../../journal/bugs/Z186-a-lock-that-one-validator-holds.md) 333 times a second, down from 5,000. Each question now goes to all of them, so where they share one machine, a flood can delay the answer by seconds |
| An indexer | An account's first page [took](../../journal/bugs/Z61-damage-that-is-not-yet-found.md) 18 ms in place of 15 on SQLite, and 88 in place of 44 on ClickHouse. It refuses statements while it is behind |
| Formats | Stores, outboxes and databases [upgrade in place](../../CHANGELOG.md#upgrading-from-010), and older builds then refuse them |
