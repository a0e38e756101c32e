# The merchant service, checked again

> 2027-01-02, `5f70f71`. **A record.**

These are the runs after the witness of [Z50](../bugs/Z50-snapshot-of-the-whole-machine.md) and the rest of [M2](../bugs/M2-restores-that-wait-for-nobody.md). They used the tests' optimized build, on three cores of an overloaded machine.
The default check, `slow-indexer` and the service's tests also had the fix for [Z58](../bugs/Z58-a-fourth-gateway-is-not-heard.md). The others came just before it.

## The outside check
| Run, with seed 1 | Result |
|---|---|
| The default timetable | D2, D3, D58 to D65, D67 and D68 held. It has no check for D66. **The run failed,** on two stores that passed a budget of 4 MiB by up to 3% (`D27/over-budget`), which is the symptom of [K12](../bugs/K12-burst-over-budget.md). |
| `-faulty dark -acts merchant-old-machine`, on `41281c3` | **Failed:** `D2/merchant-goes-back` 11 times, and `D3/invoice-forgotten` 9. Nothing was paid twice, no cancelled payout was sent, and no slot was certified twice. |
| The same, afterwards | **Failed** in the same way, 9 and 10 times. Nothing was paid twice, no cancelled payout was sent, and no slot was certified twice. |

That act copies files back, which already halted the treasury. What it still finds is the records that both copies forgot. It has no check of its own for a slot that the service signs twice, which `no_slot_is_signed_twice_after_a_snapshot` covers.

## The reproductions of outside testing
None showed its bug: `clock-ahead`, `keyless`, `lost-machine`, `outage` with an indexer and without, `restore-under-service` with a failover and without, `database-vanishes`, `flood` of `/openapi.json`, `database-moves`, `paused`, `wrong-clock`, `small-chunks` and `power-cuts`.
That last one cuts the disk's power and keeps the machine's memory, so it is no reboot.

`slow-indexer` stopped in its set-up three times, since the indexer now refuses a ClickHouse that cannot sync. With `--unsynced-clickhouse` added, it did not show its bug either.

The service's 127 tests passed on SQLite and on PostgreSQL. The run of `scripts/test-postgres` with two instances, a pause, a kill, a restore and a failover confirmed 1,400 withdrawals of 1,400, each once.

## An upgrade
A build of `8fbde3f` made invoices, a deposit link, payments, and payouts that were confirmed, cancelled and waiting. It was killed, and the new service took its place: one instance on SQLite, and two on PostgreSQL.
Every field of every record and event was the same. The waiting payout was sent once it had funds, the cancelled one was not, and neither the upgrade nor a further kill halted anything.

## The witness, with real processes
As root and as `nobody`, with no setting, on SQLite: the first start signed, and so did each of 15 starts after a kill under load. Old files that were written back in place halted it. So did deleting the witness, and `/health` said why.
It was not run under systemd or in a container, and no machine was really rebooted.

## What Z54 costs
One build ran with the looks and the logging of others' entries switched off and on, in turn. Each run opened 300 invoices, and read an expired one after each. With two instances, the read went to the other.

| | Median read, ms | Median write, ms | Processor time, ms | Send logs, kB |
|---|---|---|---|---|
| SQLite, one instance, off | 1.8, 1.5, 1.5 | 10.0, 4.4, 4.1 | 1,450, 1,030, 980 | 111 |
| On | 1.8, 1.7, 1.8 | 7.6, 5.4, 5.4 | 1,260, 1,060, 1,170 | 111 |
| PostgreSQL, two instances, off | 1.9, 2.2, 2.0 | 4.6, 9.7, 6.1 | 870, 1,140, 970 | 115 |
| On | 7.0, 9.0, 7.9 | 6.4, 7.9, 6.9 | 1,530, 1,500, 1,510 | 231 |
