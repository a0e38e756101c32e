# Finishing beside a slow validator

> 2027-01-08, `2bd59218`. **Holds.**

## The problem
At full size under attack, reads had a p99 of 20 to 25 s, and abandoned transfers of 10 ([Z702](../bugs/Z702-slow-reads-under-attack.md)). Every quorum needed one slow validator.
The simulator's work is free, so we gave it [a strained validator](../../crates/sim/src/strained.rs). Among 100, abandoned transfers then took 2.6 s at p50 and 8.8 at p99, much as on real machines. There were two causes.

- **The window collapsed.** After a round of over a second, it fell to less than that batch, however short. Its floor is 409 among 16, but 62 among 100, where a turn to grow it comes every 5 s.
- **Slow rounds were taken for lost.** Every voter becomes a holder, and handed the transfer over again. Each was in five batches, and was handed over 160 times.

## What we chose
- **A majority's time sizes the window.** A debt of the collector's delays all its honest peers, and one laggard does not. The room stays taken until a quorum answers.
- **A holder waits for a try that is under way,** once, for twice as long as its own rounds have lately taken. While those are slow, a collector passes over such a transfer too, until its own second try.
- **Pushes last for 6 s after a poll,** and not 1.5, since a poll can wait behind its sender's batches.

## What each change gained
These are single runs, in simulated ms, of the example `waits` with `validators=100 seconds=6 payments=50 reads=20 crashes=1200 strained=50000 lag=1000`.
The rows for one change are of the commit "Try ten changes to finishing", which also keeps those that lost.

| | Read, p99 | Abandoned, p50 / p99 | Transfers in collectors' batches |
|---|---|---|---|
| Before | 9,765 | 2,621 / 8,791 | 70,824 |
| Only the window | 2,920 | 1,741 / 2,341 | 125,258 |
| Only waiting for a try | 3,833 | 1,851 / 3,111 | 24,287 |
| Only the pushes | 9,873 | 2,571 / 8,741 | 70,553 |
| All, as kept | 2,822 | 1,681 / 2,071 | |

| Other runs, at p99 | Read, before | After | Abandoned, before | After |
|---|---|---|---|---|
| The same, with `strained=10000 lag=400` | 6,555 | 2,919 | 3,721 | 1,861 |
| `validators=31 attacking=1 seconds=4 crashes=1000 equivocators=3 hostile=1000 strained=40000 lag=900` | 6,586 | 3,173 | 4,491 | 2,211 |
| That, with `validators=16 hostile=1500 strained=25000 lag=800` | 7,024 | 4,832 | 4,811 | 4,001 |
| `validators=31 seconds=3`, with nobody strained | 794 | 794 | 801 | 801 |

We also ran the one among 16 with a floor of 62. The window alone made reads worse, 12.3 s against 11.1, so it needs the waiting. With both, the pushes took reads from 6.5 s to 5.6.

**Sixteen real processes showed no gain, and reads may be worse.** Five attacked, and an honest one shared a core with two busy loops, or three in the second row. Each figure is one run's p99 in seconds, of
`lantern-lab bench --wan --validators 16 --faulty 5:worst --wallets 200000 --rate 6000 --seconds 15 --reads 100`.

| With | Read, before | After | Abandoned, before | After |
|---|---|---|---|---|
| `--abuse direct --crash-rate 0.01` | 5.1, 4.7, 2.7, 3.1, 3.6 | 7.0, 3.7, 5.1, 3.2 | 12.2, 13.4, 12.1, 9.2, 13.4 | 9.6, 17.3, 11.9, 12.6 |
| `--crash-rate 0.2` | 8.7, 5.1 | 5.5, 7.1 | 19.7, 16.0 | 15.5, 19.1 |

Among 16 the window cannot fall far. Those abandoned transfers probably wait mostly to be locked at all, since [they share an address](reads-under-attack.md#before-and-after).
So we kept the change on the simulator's word, for large committees. It had not been run at full size.

## What lost
- **Queueing what does not fit** at a collector. It kept the slow validator busy with stale copies: the abandoned p99 was 4.1 s against 2.6.
- **Shrinking the window by half at most** gained half as much as the majority, and nothing beside it. Nor did more patience in the rota gain anything.
- **Always waiting a second for a try** let a liar delay finishing in calm. **Growing the window at the majority's answer** sent more to a validator that had stopped. Old tests caught both.

With `f` dark and nobody slow, we found no needless round trip. Gathering for 20 ms in place of 40 took 30 ms off the abandoned p99 and 16 off reads, for 28% more batches.
A stranger's timeout of 300 ms gained 10 and 2. Neither was kept.

## What is left
In [runs 2, 6 and 7](../runs/a-machine-for-each-validator.md#every-run), ticks took the sixth of the rules' thread that they may, or nearly. In run 7 the median validator handed over in six periods of ten, and the slowest in three.
Each step of a read waits for a tick, so cheaper ticks should shorten reads.
