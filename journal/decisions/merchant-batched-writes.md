# Two thousand invoices a second

> 2027-01-01, `4443fe1`. **Holds.**

One service must mark 2,000 invoices a second as paid, within a second at p99, and survive `kill -9`. Each
invoice is three writes: opened, paid, and its webhook delivered. A sync for each would be 6,000 a second. So
there is one writer, and each transaction carries all that arrived during the last. The payments, the events
that they cause and the feed's cursor commit together, which is the whole crash story.

That much was the first design, and it lost nothing in any run. It was also ten times too slow.

## Every run

`lantern-lab merchant --validators 4 --wallets 100000`: 60,000 invoices in 30 s, with one kill and an immediate
restart. Times are in ms, from when a payment was due until the shop *had the webhook*, the kill included.
"Feed" is a plain subscription beside it. Each row is one run, on a 32-core machine that was badly overloaded
by other work (load average 70 to 530). Trust the large differences only.

| Version | Database | Webhook p50 | Webhook p99 | Feed p99 | Opening an invoice, p99 |
|---|---|---|---|---|---|
| First | SQLite | 6,357 | 10,879 | 3,113 | not measured |
| Webhooks do not wait | SQLite | 500 | 1,393 | 1,229 | not measured |
| | PostgreSQL | 5,177 | 7,864 | 7,733 | not measured |
| | PostgreSQL | 4,325 | 6,750 | 6,554 | 8,520 |
| One statement a batch | SQLite | 164 | **483** | 156 | 1,040 |
| | PostgreSQL | 475 | 4,030 | 3,867 | 5,767 |
| | PostgreSQL | 2,015 | 4,588 | 4,391 | 6,292 |
| No table scans | PostgreSQL | 141 | **332** | 184 | 303 |
| | SQLite | 246 | **639** | 303 | 2,228 |

Two more runs, on SQLite, had a lying validator and three outages of 3 s each. Their p99 was 10,486 with the
second version and 6,357 with the last. While the service is down no invoice opens, so its payment is late too.
No run lost a payment or counted one twice. A kill repeats a few hundred webhooks, with their old ids.

## What was wrong

**Webhooks waited for the books.** The loop took 256 due events, sent them, stored the outcomes, and only then
took more. Storing waits its turn behind payments, so every turn of the writer capped delivery at 256. Now one
half sends and the other stores, ten times a second. The price is those repeats after a kill.

**The wrong guess.** On PostgreSQL even the payer's receipt was seconds late, which looked like the network's
fault. It was not: invoices opened late, and a customer cannot pay without one. The benchmark now reports that
time. Batches were split into statements of at most 64 rows, so we blamed round trips, and made each batch one
statement with one JSON parameter. The code got shorter. PostgreSQL stayed slow.

**The cause.** `pg_stat_user_tables` showed 481 full scans of `invoices`, and the slow log showed lookups by
idempotency key averaging 93 ms. The statement had been planned while the table was nearly empty, and the plan
was kept. Connections now set `enable_seqscan = off`, and the same run made 3 scans, with no rows read. A new
shop whose first day is busy would have met this, and no test with a handful of invoices could.

## After holds, lists and the shared HTTP server

One run each, on SQLite: 2,000 invoices a second for 20 s, with one kill, on 12 cores of a busy machine. Neither lost a
payment, or counted one twice.

| | p99 until the shop hears "paid" | The service's CPU for each invoice |
|---|---|---|
| `0a79fc8` | 336 ms | 363 µs |
| Afterwards, with the new gateway too, and built without link-time optimisation | 189 ms | 691 µs |

We did not find why the CPU rose. Invoices opened eight times sooner at the median, so each write probably carried fewer. The
new index, the server's accounting and the build may each have a share.

## Not tried

A connection for each request, with row locks: it would need a second code path for SQLite, which has one
writer anyway. The service uses under a third of a millisecond of CPU for each invoice, so one writer is enough.
