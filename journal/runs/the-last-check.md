# The last check

> 2027-01-02, `2efc42b`. **A record.**

This page has every run made for the last check of [the promises](../../check/promises.md), the failed and lost ones too. The examiner wrote none of the system.
It follows [the earlier checks](checks-of-the-promises.md), three of which failed at full size.

## The review of the scenario

[`full-size.toml`](../../scenarios/full-size.toml) repeats the eighth run, whose script was not kept. Before it first ran, a model that had not written it compared the two.
They found its workload and faults as strict as the eighth run's. It has no reserve, where every other run at full size has one. They judged that right, since a reserve would change who pays what.
They demanded five things.

| Demand | What was done |
|---|---|
| The load's reads had no limit, so a run with none answered could pass. | Both scenarios limit `read_ms.max` to 30 s. |
| `merge` takes the faults of whole machines, and the round trips, on trust. | [A witness on each machine](../../check/promises.md#did-the-faults-happen) must have seen each one. |
| A summary of an earlier run, a failed `merge` or another build could go unnoticed. | Each run begins with empty folders. The verdict needs exit code 0 from `merge` and from every client, and the same build on every machine. |
| Only `isolate` was timed as it caught up. | So is `unheard`, and every honest validator after a `split`. |
| A comment said that at most 26 validators are faulty. | It now says that 32 to 34 are down or lying at second 450. |

Another reviewing model then read those changes to the scenarios and the lab (`a955f2f`), and found them stricter. After a split all validators are about equally behind, so that
timing catches only one that was behind already.

## Rehearsals

**One was lost.** An earlier examiner began a rehearsal at third size. Its result and its scripts were lost with that examiner's machine. It cost 45 core-hours.

**The scripts** were written again, and tried on 13 one-core machines with a light load. No promise was broken, but the verdict was a failure: the witnesses showed that a power cut, a one-way
cut and a split had come up to 12 s late. The scripts now hold each fault to the machines' clock.

### At third size, and it failed

This was `full-size.toml` on 50 three-core machines and four gateways, with 6 million wallets and 50,000 transfers a second for 370 s. Disk budgets and checkpoints were scaled to match.
Each fault came at 65% of its time, and those of 15 s or less kept their length. The product's code was that of `5cb9da2`. The witnesses saw every fault, within half a second of its time.

**P5 was broken.** All 18,315,415 payments were confirmed, but 10,100 took over 30 s, and the slowest 44.9 s.

| Second | What happened |
|---|---|
| 0 to 327 | The network keeps up through every other fault. |
| 327 to 335 | The committee is split. |
| 335 to 370 | The backlog does not drain. Wallets send about 270,000 copies a second, and keep finding far gateways silent. |
| 370 to 392 | The load has ended, and the last of the backlog drains at only 17,000 a second. |

**The gateways' own links were full.** Before the split no probe to a gateway's machine was lost. After it, up to 20% were, and the rest were up to 100 ms late. Validators voted again on 2.0 million transfers that they had
already settled, against 0.2 million in all the time before. So nearly every transfer was sent to them twice. No run on one machine could show this, since loopback has no such limit. The eighth run failed at the same point.

**No ledger was compared.** The lab had not synced its own `config.toml`, so five of the six power cuts emptied it, and those validators could not start again. That was the examiner's mistake. It left 21 faulty
where 16 were planned. The other 79 honest validators all ended with the same count of transfers.

### A small run that fails in the same way

Twenty honest validators and four gateways took 20,000 transfers a second from impatient wallets, with an 8 s split. Each gateway's machine was capped at 280 Mbit/s, twice what it needs in calm.
Of 1,188,010 payments, 250,627 took over 30 s or were never confirmed. From the end of the split every link between siblings was full, with up to 128 MB queued behind it.
Thirty seconds after the wallets had gone, gateways were still batching stale copies from those queues.

### At third size again, and it passed

The first file was not kept, so [`third-size.toml`](../../scenarios/third-size.toml) was derived again from the account above, and committed before it ran. Its budgets, checkpoints and cheats may differ from the first one's.
The scripts were lost too. They were written a third time, and tried on 14 one-core machines with a light load, on `8cd3987`. No trial broke a promise. In the first, the witnesses showed faults up to 7 s late. That was mended, and the other two passed.

The rehearsal ran once, on `c9c473b`, which has fixes for the full links and for slow catching up. **No promise was broken, and every limit was met.** The witnesses saw every fault, within half a second of its time.

| | |
|---|---|
| Payments confirmed | All 18,314,644 |
| The slowest payment, and read | 23.5 s and 15.7 s, against a limit of 30 |
| The backlog after the split | 435,404 at its peak. It drained in 24 s, at 63,000 a second, while the load went on |
| Transfers batched for each one confirmed | 1.19 |
| The longest time to catch up | 35 s, after missing 7.8 million transfers |
| Ledgers compared | All 84 |
| Audits of the supply | All seven finished, and were exact |

**The audits were slow.** They took 34 to 104 s for 6 million accounts, and 50 s once the load had ended. Full size has nearly seven times the accounts, and allows 180 s.

## The rolling upgrade

[`upgrade.toml`](../../scenarios/upgrade.toml) ran on ten two-core machines for validators, and three of three or four cores for gateways. It went from `8cd3987` to `c9c473b`. **It passed.** The witnesses saw the cut and the split,
and the final metrics of all nine honest validators and three gateways named the new build.

| | |
|---|---|
| Payments confirmed | All 1,336,418. The slowest took 9.4 s, across a split of 8 s |
| The longest time to catch up | 5.2 s |
| Ledgers compared, and audits | All nine. Three audits, all exact, in 6 to 23 s |
| The merchant service | All 18,000 invoices were paid, each once |
| The indexer | It held all 1,373,196 transfers, each once, and they added up to the validators' ledger |

### On the last code it failed, and the test was wrong

`d88dc0d` then made audits pass over silent validators, so the run was repeated, from `8cd3987` to `2efc42b`. All 1,336,418 payments were confirmed, and the ten promises held. **But `merge` failed it:**
the indexer's rows added up to no validator's ledger.

The lab had stopped the indexer after 5 s of quiet. It then held 1,372,849 transfers, which it had proved to be all those of the newest checkpoint. The validators settled 25 more within about 12 s, and their ledgers were read after that.
Every payment and abandoned transfer had ended before, so we infer that those 25 were equivocators'. Validators go on trying such transfers, ever more rarely, so no length of quiet is enough.

[The test was replaced](../replaced-tests.md#the-indexers-rows-are-read-with-the-final-ledgers) in `26f5920`, which changes only the lab. **That ran once, between the same two builds, and passed.** The witnesses saw the cut and the split,
and every honest validator and gateway ended as the new build. Nothing settled late this time, so the run does not show the new test surviving that.

| | |
|---|---|
| Payments confirmed | All 1,336,418. The slowest took 9.7 s |
| The longest time to catch up | 5.4 s |
| Ledgers compared, and audits | All nine. Three audits, all exact, in 4 to 26 s |
| The merchant service | All 18,000 invoices were paid, each once |
| The indexer | It held all 1,373,084 transfers, each once, and they added up to the validators' ledger |

This scenario's audits are the old build's. After the failed run, the new build audited that network nine times, with its liar still up. Each was exact, and took 0.8 to 1.5 s, where the old one had just taken 23.

## At full size, and it passed

[`full-size.toml`](../../scenarios/full-size.toml) ran once, unchanged, on `2efc42b`. It had 50 eight-core machines for validators and twelve six-core ones for gateways, all virtual and shared with other tenants.
**No promise was broken, and every limit was met.** The witnesses saw every fault, within half a second of its time. Every client and `merge` exited with 0, and every machine had the same build.
[The promises' page](promises-as-they-stood.md#the-checks) has the count for each promise.

| | Measured | Limit |
|---|---|---|
| Payments confirmed | All 84,644,303: p50 246 ms, p99 8.0 s | |
| The slowest payment | 20.0 s, at the split. Before that, 10.0 s, when four gateways were killed | 30 s |
| The slowest read | 17.0 s | 30 s |
| The backlog after the split | 1,322,696 at its peak. It drained in 18 s, at 207,000 a second, while the load went on | |
| The two that were cut off for 240 s | They missed 36.0 million transfers, and were current 50 and 52 s after their return | 180 s |
| The longest time to catch up | 161 s, after the split. See below | 180 s |
| The slowest recovery of a lost disk | 85 s, with a power cut in the middle | |
| Ledgers compared | All 84, each with 85,512,258 transfers | 84 |
| Audits of the supply | Nine were exact, in 6 to 8 s, one of them after the load. The tenth came before the first checkpoint, and could audit only the genesis | One after the load |
| A validator's most memory and disk | 5,575 and 8,247 MiB | |
| The machines, seen from outside at second 511 | Processors 69% busy at the median, and 97% at most. Memory 46% and 70% | |

The final ledgers were read twice. At the first reading, some machines had counted three transfers more than others, so the step was repeated on all of them.

### One validator stood still for two minutes

Validator 46 has a disk budget of 5,000 MiB, on purpose about half of the least that the operators' guide allows. It was the only one whose log shows it running out, and it kept up by installing checkpoint after checkpoint.
At second 533 it had installed one, and was out of room again at once. **It then neither settled nor fetched a checkpoint for 120 s,** although the others made two in the first 32 s.
[The guide](../../docs/operating.md#the-disk-is-full-or-failing) says that it installs their next. It went on only when its wait for a checkpoint ran out, and it was allowed beyond its budget, to at least 6,299 MiB.

That is the 161 s above, so the limit was met with only 19 s to spare. By reading, the cause is in `validator/follow/`. A validator that is out of room fetches no entries, so its list of each peer's entries fills. It then stops
polling, and only a poll's answer tells it of a newer checkpoint. A test in the simulator has since shown that, and `ad04375` has it with a fix of three lines.
We took that commit out again. No fix may follow the last check, and there was no machine time for another. The fault costs one validator two minutes, and ends by itself. It [went back in](../incidents/attacking-the-last-changes.md#a-third-round) when the code had to change anyway.

The load times each abandoned transfer at one validator, drawn at random. For 1,028 of 855,697 it had no time when it ended, and likewise for some of its samples of settling. We put that down to the same validator. All of them are in every final ledger.

## The target, on the same machines

These runs of [`target.toml`](../../scenarios/target.toml) followed at once, on `2efc42b`, in this order. Each offered 150,000 transfers a second for 110 s, and included a checkpoint. None was left out or cut short.
In each, every payment was confirmed, all 67 honest ledgers were compared, no promise was broken, and **the p99 was within the target of 1,000 ms.** Times are in ms.

| The 33 faulty | Seed | Payments | p50 | p99 | The slowest | p99 in the worst 10 s | Reads, p99 |
|---|---|---|---|---|---|---|---|
| *The floor, for 15 s* | | | *236* | *315* | *721* | | |
| Dark | 20270401 | 16,335,463 | 279 | 500 | 1,935 | 729 | 1,589 |
| `worst` | 20270411 | 16,335,150 | 291 | 623 | 2,046 | 827 | 1,983 |
| Dark | 20270402 | 16,334,535 | 275 | 479 | 1,723 | 827 | 1,655 |
| `worst` | 20270412 | 16,334,567 | 291 | 827 | 2,840 | **1,311** | 2,327 |
| Dark | 20270403 | 16,335,055 | 283 | 492 | 1,874 | 787 | 1,704 |
| `worst` | 20270413 | 16,334,640 | 315 | 762 | 2,281 | 918 | 2,097 |

Other tenants took at most 0.22% of the median machine's time, but 20 to 44% of the worst one's.

One more run began with 100 honest validators, and lasted 40 s, with seed 20270422. At second 15, 33 of them and a gateway were killed for the rest of the load. All 5,940,207 payments were confirmed, with a p50 of 256 ms and a p99 of 483.
The p99 of the worst ten seconds was 647, and the slowest took 1,630. All 100 ledgers were compared.

**Not run at full size:** hostile senders in league with the 33 attackers, which [broke P5 at third size](../incidents/thirty-three-attackers.md#with-hostile-senders) on older code and [again on this](../incidents/thirty-three-attackers.md#the-run-again), and a split with nothing else going on. Too little machine time was left.

## Once more, after three fixes

[A late attack](../incidents/attacking-the-last-changes.md#a-third-round) made us change the code again. Another examiner then ran `third-size.toml` once, unchanged, on `6562336`. Too little machine time was left for full size.

It passed. All 18,314,644 payments were confirmed, and the slowest took 17.2 s. All 84 honest ledgers matched, seven audits were exact, and the longest catching up took 42 s. Witnesses saw all fourteen faults of whole machines, each within half a second of its time.

That shows that the fixes broke nothing which the scenario tries. It does not show that they work: no validator ran out of its disk budget, and there was no flood. Nor does it clear [33 attackers with hostile senders](../incidents/thirty-three-attackers.md#the-run-again).
