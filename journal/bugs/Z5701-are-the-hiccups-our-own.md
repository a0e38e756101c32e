# Z5701: The thread that touches memory ahead may cause a machine's hiccups

> 2027-01-10, `6b8a55a2`. Rank 3. **Not shown to be a bug.**

**Found by** a model, that measured 0.3.0 at full size. It is only a lead.

In two dark runs of 0.3.0, one validator's batches took about 450 ms too long to arrive, while its own stages were quick. It was another machine each time. No run of 0.2.0 had that.
0.3.0 has a thread, `heap`, which [touches fresh memory ahead](../decisions/fresh-memory.md). It took 5 to 9% of a core in the profiles. On these machines a first touch is served by the host, and might stall its network too.

## A first touch stalled nothing else

On a guest of the same kind, one core touched fresh huge pages flat out, at 6 ms each. That is twenty times the thread's work. It took turns with spinning, half a second at a time, while four other cores ran probes.
The guest then handed 11 GiB back to its host, which was our second suspect.

| ms: p99, and the worst | Touching, 10 s | Spinning, 10 s | Handing back, 2 s |
|---|---|---|---|
| A gap on a spinning core | 0.08, 1.5 | 0.09, 1.4 | 0.06, 0.3 |
| A sleeper's lateness | 0.15, 2.6 | 0.15, 1.7 | 0.17, 5.9 |
| A direct read from the virtual disk | 0.31, 2.7 | 0.29, 3.0 | 0.46, 3.9 |
| 20,000 writes to old memory | 0.32, 0.4 | 0.32, 0.4 | 0.30, 0.4 |

## It does not run throughout

We had taken the profiles, of seconds 12 to 20, for the whole run. In 50 s of `solo` at 150,000 a second, with 12 million wallets:

| | The heap grew, MiB | The thread took, of a core | What filled |
|---|---|---|---|
| The first 15 s | 900 | 5% | The batches that are kept, for 14 s |
| The other 35 s | 350 | 0.3% | The history of settled slots, which is bounded too |

Someone must touch that memory once, and without this thread it is those that vote. So nothing was changed.

## At full size

We turned the thread off on the odd machines of [one cluster](../runs/full-size-0.4.0.md), and counted on which half the last voters fell.

| Seed | The half without it gave the last vote | A last voter's wait for its rules, ms: with it; without |
|---|---|---|
| 9102, 33 dark | For 53% of payments | 2.1; 2.5 |
| 9103, under attack | For 91% | 15; 39 |
| 9104, with a cut | For 49% | 12; 21 |

So the thread is not the cause, and under attack it helps. The halves were never swapped, so some of that may be the machines'. The one hiccup of the dark run was at a gateway that lost half of its worst second to other tenants. Nothing was changed, and there is no test.
