# Z4332: A wiped indexer takes two minutes to copy 135,000 transfers

> 2027-01-10, `9c5cc362`. Rank 3. **Open.** No answer is wrong.

**Found by** a model, in [both plain runs](../runs/checking-9c5cc362.md) of the outside check. [An upgrade](../decisions/the-switch.md) had met it before.

**How it showed.** `D2/indexer-denies` allows an indexer 60 s to show again what it showed before it lost its database. It still said "not yet" after that, 38 and 8 times.

| Seed | Wiped at | Transfers that it then lacked | Complete after | Meanwhile |
|---|---|---|---|---|
| 43301, on `4ea06a47` | 483 s | 134,193 | 132 s | Four crowded cores, and lossy links for the last 38 s |
| 43304 | 384 s | Over 126,005 | 124 s | Eight shared cores, a pause of 3 s, a kill, and lossy links for the last 28 s |

**Cause.** Not found. Both were debug builds on an overloaded machine, but twice the cores made it no faster. In 43304, the missing fell by 8,251 in one stretch of 24 s, and by 58,003 in another of 12 s.
The check's limit does not grow with the history, so it is likeliest to break when the wipe comes late in a run.

**Next.** Time the copy alone, in a release build, with and without a validator that is dark.

**Test.** None but those seeds, whose timing is not fixed.
