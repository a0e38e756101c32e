# The last check

> 2027-01-02, `a955f2f`. **A record.**

This page has every run made for the last check of [the promises](../../docs/promises.md), the failed and lost ones too. The examiner wrote none of the system.
It follows [the earlier checks](checks-of-the-promises.md), three of which failed at full size.

## The review of the scenario

[`full-size.toml`](../../scenarios/full-size.toml) repeats the eighth run, whose script was not kept. Before it first ran, someone who had not written it compared the two.
They found its workload and faults as strict as the eighth run's. It has no reserve, where every other run at full size has one. They judged that right, since a reserve would change who pays what.
They demanded five things.

| Demand | What was done |
|---|---|
| The load's reads had no limit, so a run with none answered could pass. | Both scenarios limit `read_ms.max` to 30 s. |
| `merge` takes the faults of whole machines, and the round trips, on trust. | [A witness on each machine](../../docs/promises.md#did-the-faults-happen) must have seen each one. |
| A summary of an earlier run, a failed `merge` or another build could go unnoticed. | Each run begins with empty folders. The verdict needs exit code 0 from `merge` and from every client, and the same build on every machine. |
| Only `isolate` was timed as it caught up. | So is `unheard`, and every honest validator after a `split`. |
| A comment said that at most 26 validators are faulty. | It now says that 32 to 34 are down or lying at second 450. |

Another reviewer then read those changes to the scenarios and the lab (`a955f2f`), and found them stricter. After a split all validators are about equally behind, so that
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
