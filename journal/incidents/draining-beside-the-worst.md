# Draining beside the worst

> 2027-01-02, `e42425e`. **Holds.** The split has since [been run on an idle machine](../runs/runs-on-one-machine.md#after-an-outage).

[The queue](../decisions/one-queue.md) passed the freeze with two validators dark. It failed beside the [worst validators](../decisions/the-worst-adversary.md), and on a machine that was
short of cores `scenarios/split.toml` confirmed only a sixth to a third of its payments. A queue should slow down there, and not collapse.
We read every node's metrics each second, and profiled the seconds that looked wrong.

Two machines were used. **A** has AVX-512 IFMA, and was shared with builds: the same set-up's capacity moved between 41,000 and 58,000 a second.
**B** has 32 cores to itself, but a transfer costs it 25 µs, so we take it to lack IFMA.

## What was wrong

| Symptom | Cause | Change |
|---|---|---|
| After a partition, receipts fell from 90,000 a second to 17,000, and kept falling | A gateway that was slow for a second was taken for dead. Its siblings moved their whole backlogs in one step, and so seemed dead in turn | Silence counts only while validators are heard. Senders move 2,048 at a time, oldest first. Votes go ahead of new work. The same run then gave about 75,000 |
| With that gone, 1.7 batched for each confirmed, and a backlog that did not drain | Copies waited in sockets, and came after their receipts had been forgotten. Of those that a longer memory caught, 55% were over 2 s late | Receipts are kept for 12 s. In a trial, gateways then batched about 1.15 for each that settled during the drain |
| Honest p99 was 975 ms beside a funded flood | Votes waited behind the flood in the gateway's inbox, which looked like network delay, and so widened the window | With votes first, 532 ms on A |
| In `partition.toml` the oldest payments waited 17.8 s, and younger ones 6 | A copy on a second connection moved its sender to that short line, so half of the capacity went to jumping the queue | A client takes over 16 senders a second at most. The slowest then took 12.3 s, though on B |
| Beside the worst, the drain was 0.58 of capacity | Thousands of relayed lookups polled for room. Batches were small. Batches that had waited through the freeze were verified, and then found to be fenced. Every sender with two connections cost a lookup | Each was removed or reduced. We did not measure them apart. The ratio became 0.905 |

Wrong guesses. We suspected wallets leaving silent streams, but the collapse ended with as many silences as before. We suspected retries of money spent on arrival, and they were 3% of what was batched.
`--abuse direct` had seemed to hang. A few equivocators' accounts go on settling for minutes, and the lab waits up to two minutes for that to stop.

We weighed taking a sibling for dead only when its link closes, which would have deleted a rule. A frozen sibling would then hold payments for 4 s, which a fault test forbids.

## The freeze, on `bdb5f46`

The limits are 16 s for the slowest payment, 1.25 batched for each confirmed, and a drain at 0.9 of capacity. They apply if the load is at most 70% of capacity.
Capacity was measured before the first run of each row. This commit still kept receipts for 2 s.

| Set-up | Wallets | Machine, cores | Load, of capacity | Slowest, s | Batched | Drain, of capacity |
|---|---|---|---|---|---|---|
| 2 dark | shipped | B, 5 | **89%** | **19.2, 16.5**, 15.8 | 1.06, 1.06, 1.07 | 1.04, 1.06, 1.06 |
| 2 dark | impatient | B, 5 | **87%** | 14.7, **17.1**, 14.8 | 1.07, 1.07, 1.11 | 1.02, 0.99, 1.11 |
| 2 worst | shipped | B, 16 shared with the lab | 47% | 9.8, 9.5, 9.6 | 1.07, 1.05, 1.05 | 1.30, 1.44, 1.45 |
| 2 worst | impatient | B, 16 shared with the lab | 72% | 9.9, 10.2, 10.3 | 1.08, 1.15, 1.12 | 1.62, 1.69, 1.69 |
| 2 operators | shipped | B, 5 | 80% | 11.4, 10.6, 11.7 | 1.07, 1.06, 1.08 | 0.98, 1.04, 0.93 |
| Far gateways | shipped | A, 3 | 43% | 10.1 | 1.06 | 1.02 |

`--cores` gives a validator one core at most, which on B is too little. Where the cores were shared, the overloading lab took some of them, so capacity is understated and
those ratios mean little. Two attempts at far gateways on B ran past the time that we had given them, and left no result.

Earlier runs, one each:

| Commit | Set-up | Machine, cores | Slowest, s | Batched | Drain, of capacity |
|---|---|---|---|---|---|
| `25ae676` | dark; worst; 2 operators | A, 5 | 9.3; 9.8; 9.3 | 1.05; 1.12; 1.05 | 1.05; 1.38; **0.82** |
| About `a21965a` | worst, impatient; far, impatient; 2 operators; partition | A, 3 | **28.7**; 13.8; 10.4; **17.8** | 1.14; 1.09; 1.08; 1.09 | **0.58; 0.77**; 1.14; 0.97 |
| Part of `e1fac35` | worst, impatient, twice | A, 3 | **18.8**; 14.3 | 1.17; 1.11 | **0.87**; not measured |
| About `e1fac35` | worst, impatient; worst, shipped, both near 80% of capacity | B, 5 | **17.0; 20.4** | 1.12; 1.09 | 0.94; **0.87** |
| About `e1fac35` | dark, impatient; far, impatient; 2 operators; partition | B, 5 | 15.5; 12.2; 12.1; 12.3 | 1.07; 1.08; 1.08; 1.12 | 1.01; 0.95; 1.05; **0.81** |
| `e1fac35` | worst, impatient | A, 3 | 11.1 | 1.11 | 0.905 |

## The rest, on `bdb5f46`

Ten validators at 15,000 a second, on B, one run each. Honest p99 was 79 ms with three of the worst, 975 ms beside `funded` (1,114 before), 80 ms beside `direct`, and 606 ms beside `unfunded`.
With a fifth of senders crashing it was 78 ms, and their transfers settled in 1.1 s at p99.

In calm on A, alternating with `0a79fc8`, p99 was 56, 52 and 64 ms against 201, 154 and 67. The median rose from 16 ms to 29, since batches are further apart. A validator used
14.4 to 15.4 µs a transfer against 21.1 to 22.0, and the gateways 33 to 35 against 58 to 60.

Three surges at 2.7 to 5 times capacity kept **76, 80 and 87%** of their best second's goodput, where the target is 90. The first was on A, at `e1fac35`. Goodput does not fall as a surge goes on, but
single seconds vary by a sixth. The light clients' p99 was 705, 713 and 664 ms, every refusal gave a time to retry, and no gateway passed 540 MiB. An earlier surge kept 89.6%, but its usual
payers sent more than an even share, and waited 14 s.

## The split

On B, at `25ae676`, it confirmed 1.2 million of 6.9, and was over capacity from the first second. A shortened copy on 20 cores of A, with every core busy, confirmed everything
at `e1fac35`, but the slowest payments took **28.6 and 29.2 s**. Those runs led to the longer memory of receipts.

With that, the whole scenario ran once on A, with the gateways of `78e0f50`, and **missed its limit of 20 s: the slowest payment took 25.8 s**. All were confirmed, no promise was broken, and 1.17 were
batched for each. The backlog drained at only 67,000 a second, which is less than the load. Other work shared the machine: the run used 22 cores before the split, and about 16 for half a minute after it.
It has not been run on an idle machine.

## Left

- Validators serve gateways equally, but busy senders fall unevenly among homes. We think that this is why, above 80% of capacity, the slowest payment waits twice the outage.
- A validator that is far behind does not stream one peer's log.
- No rule was deleted.
