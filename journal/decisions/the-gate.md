# The gate, and seals

> 2027-01-08, `d1814197`. **Superseded.** The gate and seals were [taken out](taking-the-gate-out.md).

## The problem

`f` validators with a stock of padded certificates could spoil every checkpoint ([L2](../bugs/L2-spoiled-turns.md)), or fill two disks with more than either could fetch ([Z10](../bugs/Z10-no-room-to-catch-up.md)). Either stopped all payments.
The design has the rules that end that.

## The options

| Option | What came of it |
|---|---|
| [News on credit](../proposals/news-on-credit.md) | Built twice. It slowed honest recovery sixfold, and among 31 paused votes most of the time. |
| Cuts made only of what a quorum has sealed | Tried in the simulator. Unsealed entries pinned the log, one round gave 12 seals, and a lost disk forked the chain. The only repair found was consensus. |
| Echoing an entry's id, with no signatures | Only reasoned. Everyone would still log the padding, so Z10 would stay. |
| Seals with `f + 1` signers | They are sound, but a liar can then hide one for each honest signer. The model has the counterexample. |
| **Today's cuts, a gate and seals** | Chosen. It leaves the chain of checkpoints and recovery alone. |

## What changed from the trial of the gate

All of these were found by reading, unless a figure is given.

- **Tolls on padding.** In the trial, two lost turns cut every other certificate to 64 KiB for half a turn. Liars alone waste two in a row once in nine checkpoints, so finishing and reads would often have stalled. Now only padding pays until the fourth lost turn.
- **`f + 1` listers do not make padding free.** Liars can list whatever one honest validator holds, so each would have logged every other's allowance.
- **A feed's notes are bounded in bytes,** and not at eight entries. An allowance of the smallest entries would have taken over a thousand rounds to seal.
- **A seal is free for 17 s,** and not for half an hour. So no offer need be logged, and a signer waits that long at most. The trial's exception for a subset of the last offer went, since nested subsets are a stock.
- **No signer reads its own log.** A permit proves what has settled lately, and the rest is fetched from the maker.
- **Wants from `f` peers or fewer are paced** while no checkpoint is overdue. Otherwise a liar's few bytes would have everyone fetch 8 MiB from everyone.
- **The batch of a noted entry is kept** with the others that certified sets are judged by. So it is seldom fetched twice, and its parts come in one answer.

## What failed

- A floor of 512 KiB under an allowance that was scaled down to 512 KiB never shrinks. The siege then lost 20 turns in a row, and filled the disks. The shrinking is what brings the checkpoint.
- Short of room, we first refused only entries with padding. Those that were an eighth news still took the store of [Z12](../bugs/Z12-leeway-beyond-the-budget.md)'s test 0.05% over its budget. Now anything that a seal would halve is sealed.

## What stayed

Checkpoint requests and their roll call serve a log that only one validator has filled. The voting reserve serves liars' own turns, and locks, which no checkpoint frees. Going over budget serves bare transfers that do not fit.
The gate replaces none of those, and each has tests that need it.

## Runs

Each ran once. `.` is a checkpoint, `-` a liar's turn, and `!` a lost honest turn. The simulator's siege has disks of 16 MiB, and stopped no vote.

| Validators | Turns | Peak log | A read afterwards |
|---|---|---|---|
| 4 | `!!!.!-!.!!!.!-.!!.-!!.-!!.!!.--.!!.-!!.!!.!!!.-!!.!-.!!.-!.!` | 2.7 MiB | 1.2 s |
| 4, one restarting in every third turn | `!-!!-!.!-.!-!.-..!..!-.!` | 2.9 MiB | 1.7 s |
| 10, with liars that list everything | `!!!-.-!!.-!!.!!-.-` | 2.3 MiB | 5.1 s |

Four outages that each left 21 MiB of news took 3.6, 1.8, 3.9 and 3.1 s, with the gate and without it.

Among 31, with one stranger and no liars' feeds, all twelve turns made a checkpoint. **Among 100 the same scene failed its test.** No vote stopped, and the peak log was 1.8 MiB. But no checkpoint came in eight turns, no payment was finished, and no read worked for three minutes afterwards.
By arithmetic, a 160th of a core needs over 400 s to verify what the others had let in. We did not trace it.

On real processes, four validators ran on a busy machine, with

    lantern-lab bench --validators 4 --faulty 1:dark --wallets 100000 --rate 4000 --reads 2 --seconds 182 \
        --checkpoint-turn-ms 3000 --checkpoint-kib 8192 --disk-budget-mib 512 --abuse siege

| Validators of | Turns | Checkpoints | Times that each stopped voting | Payments' p99 | Reads' p99 |
|---|---|---|---|---|---|
| `f2658f26`, for 60 s | 20 | 3 | 6 | 25,952 ms | 22,544 ms |
| `21e04bab` | 60 | 36 | 0 | 112 ms | 1,557 ms |

Each of the three took 1.3 GiB of the stock in that second run. The checker found no violation in either.

For honest recovery, `lantern-lab bench --validators 4 --wallets 400000 --rate 40000 --seconds 23 --outage 9` ran alternately on eight cores. `catch_up_s` was 1.02, 0.91, 1.14 on `f2658f26`, and 0.78, 0.98, 1.03 with the gate and [the fetch scheduler](one-fetch-scheduler.md).
With `--seals`, seeds 1000 to 1389 had no violation beside hoarders, beside reboots and cramped disks, or beside lanes and sluggish readers.
