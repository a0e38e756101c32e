# A shared send log

> 2027-01-08, `1ed52598`. **Holds.**

## The problem

The merchant service's send log was a folder on each instance's disk. A snapshot of the whole machine took it back with the books, and five bugs came of that:
[Z50](../bugs/Z50-snapshot-of-the-whole-machine.md), [Z118](../bugs/Z118-a-log-that-was-used-elsewhere.md) and [Z169](../bugs/Z169-a-hidden-witness.md) sent cancelled payouts or denied invoices,
and [Z192](../bugs/Z192-a-reboot-halts-the-treasury.md) and [Z193](../bugs/Z193-an-instance-that-returns-alone.md) were the price of noticing the rest. Each page shows that a machine with no outside record cannot do better.

## The options

| Option | Verdict |
|---|---|
| More witnesses, tails and absences | 1,229 lines had narrowed it. The impossible cases stayed. |
| One outside row with the log's head, as a validator has | It only detects a loss. A merchant has no peers to restore from. |
| Payments to oneself on the ledger, as a detector | It restores nothing, and each cancellation would need a quorum. |
| Log each SQL statement, and replay it | Exact, but tied to one version of the tables, and every heartbeat would be a row. |
| **The same entries as the files have, in one shared table** | Chosen. The code that copies a file back copies the table back too. |

## The rules

1. A write locks the books, and compares their head with the table's end. If the table has more, the books copy it. If it lacks their head, everything is refused.
2. The entry goes in directly after that head, or the write fails. Only then do the books commit.
3. An answer that writes nothing looks at the table too, after its request arrived.
4. Only an operator's command begins a log. Its first entry tells older books what they need that the table lacks.
5. Each machine notes the last row that it saw, without a sync. So a table that goes back with the books is still noticed.

After a lost reply the design read that position again. The write now simply fails: the next one finds the entry, or takes its position first. Sending a signed run again needs no look, since the table had it before the books did.

## The model

`crates/model/src/send_log.rs` has two processes, one slot, two payouts, a cancellation and an invoice. Appends arrive late, replies are lost, and open transactions come back. It leaves out rules 4 and 5.

| Scenario | States | Result |
|---|---|---|
| Twins, and a resumed snapshot | 516,420 | Holds |
| Shared books, and a resumed snapshot | 287,995 | Holds |
| Shared books, and a table that goes back twice | 422,261 | Holds |
| Twins, and a table that goes back | | A cancelled payout is sent. A twin's books are old books, so this is the stated limit. |

Nine weakened rules each fail: committing first, appending without comparing, taking a timeout for success, answering without a look or from an earlier one, comparing lengths without hashes,
not requiring the previous row, going on from a short table, and a table inside the snapshot.

The first run failed with no weakening. A resumed database had one transaction of a process open, and the model let that process commit a later one in it. A connection cannot do that, so the model now tells a process's transactions apart.

## What it costs

Each write makes two more round trips, one of them a synced commit, and each answer one or two. An outage of the table stops the service, with no fallback.
Twins are safe and slow: each of one's writes makes the other restart its feeds and ask a quorum. In three alternate pairs of `lantern-lab treasury` at 1,000 withdrawals a second, on an overloaded machine, the table's cost was lost in the noise: p50s of 3.2, 3.2 and 1.2 s, against 3.8, 1.7 and 1.7 s with files.
The files' machinery stays, for settings that name no table.

## The guards on PostgreSQL

`synchronous_commit`, the writer's name and its lock timeout were set once for each session. Behind PgBouncer 1.24 in transaction mode, 20 of 20 invoices committed unsynced, and taking over from a paused instance took 48 s.
They are now part of each `BEGIN`, with the isolation level. After a switchover the pool kept its connections to the old primary for 1,799 s. It now keeps none to a read-only server.
