# A shop that is far or busy

> 2027-01-10, `4a23b96b`. **Partly holds.**

Models that tested 0.2.0 found four things slow. Each was timed with real processes: four validators, a gateway and PostgreSQL 15 on loopback, on a machine that others kept busy. Old and new took turns, or ran side by side.
Both were test builds, but for Z3202's old one, which was a release build.

| Bug | The change | Measure | Before | After |
|---|---|---|---|---|
| Z3202 | The wallet reads 1,024 recipients in one request | 2,000 rows below the reserve, s | 14.2, 14.4, 14.6 | 1.6, 1.8, 1.7 |
| | | The same rows at the reserve, s | 1.4, 1.5, 1.6 | 1.5, 1.5, 1.6 |
| Z3207 | Requests for links share writes, as invoices do | Links a second, 32 callers, SQLite | 106, 107, 96 | 1,495, 1,246, 1,201 |
| | | The same, PostgreSQL | 123, 105, 138 | 1,193, 1,284, 1,727 |
| Z3108 | A write reads its first five things in one round trip, and stores its last five in one | An invoice, with the books 30 ms away, median s | 0.61, 1.01, 0.65 | 0.27, 0.42, 0.29 |
| | | From a receipt until `paid`, median s | 1.19 | 0.88 |
| | | A withdrawal, s, six of each | 5.6 to 7.4 | 4.1 to 5.3 |
| | The treasury's standing is read in one, in place of three | A withdrawal, s, six of each | 4.1 to 5.3 | 4.2 to 5.0: no gain was shown |
| Z3112 | The lock is `FOR UPDATE`, which leaves no dead row | Pages for an invoice, after 4,000 writes beside a snapshot (38 with none) | 1,328 | 1,007 |

Links now go as fast as invoices, which made 1,150 to 1,550 a second in the same runs, before and after. The statements that share a round trip are parsed each time. That did not show nearby: one caller opened 81 to 109 invoices a second before, and 89 to 124 after.

One statement for the lock and the reads was rejected. After a wait for the lock, its other parts would still see the books as they were before that wait.

## What stands in the way

**Z3108.** An invoice's write is seven round trips, of which two are the pool's pings. They are how a dead primary is noticed before the write, so they stayed.
A withdrawal is four writes (the request, the plan, the signature and the receipt), with the leader's reads between them, and waits behind a heartbeat and an idle look that each take the lock once a second. The least for four writes is about 0.9 s.
To get there, the leader would have to keep its standing in memory, and every rule that notices a restore reads it afresh.

Later, a proxy counted the round trips in a withdrawal's four writes: 10, 14, 14 and 14, from `BEGIN` to `COMMIT`. Reading the treasury with the lock took one from each, and one from each heartbeat, which leaves 48. [A test](../../crates/merchant/tests/service/costs.rs) keeps that count.
Ten more read small notes, one at a time, and six store tables that the last statement could. Neither was built: a note can change within its write, and settling a deposit reads the payouts that were just stored. Both together would leave 32, so a withdrawal would still take seconds.

**Z3112.** Every write still updates three rows: the totals, its instance's, and its last entry. A lookup walks all of their versions that an open snapshot keeps.
A flat cost needs those to be appended, and found by the highest number. An index on the count of writes would not do, since the check of the primary key walks the versions too. Giving each version a key of its own does, and [that was built later](../bugs/Z5702-an-old-transaction-slows-every-write.md).
