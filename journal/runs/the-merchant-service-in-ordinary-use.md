# The merchant service, in ordinary use

> 2027-01-02, `8379158`. **A record.**

These runs used real processes and a release build, on a machine with a load of 100 to 700.

## Following the guide
Each step was followed by an invoice that was paid and refunded, one that was cancelled, one left open, a deposit, a payout and a cancelled payout.
Then every earlier record was read, and the balances and the webhooks were compared. SQLite had one instance, and PostgreSQL two, each with its own wallet's folder.

| Step | SQLite | PostgreSQL |
|---|---|---|
| An upgrade in place from a running `8fbde3f` | Right | Right |
| A restart of each instance in turn | Right | Right |
| A reboot, played by deleting the witnesses | Halted until resumed, as it should | **Halted, and should not have** ([Z111](../bugs/Z111-two-reboots-halt.md)) |
| `pg_restore` under the running service | | Right |
| A failover to a stale replica | | Right |
| `VACUUM (FULL, FREEZE)` | | Right |
| A restore with the service stopped | Right | Right |
| Ten idle seconds | The log did not grow | The logs did not grow |
| A restore of a backup from before the upgrade | Right | **It could not start** ([Z112](../bugs/Z112-a-dump-from-before-the-upgrade.md)) |

No real machine was rebooted, and nothing ran under systemd or in a container.

## The reproductions of outside testing
None showed its bug: `clock-ahead`, `keyless`, `lost-machine`, `outage`, `restore-under-service` with a failover and without, `database-vanishes`, `flood` of `/openapi.json`, `database-moves`, `paused`, `wrong-clock`, and `power-cuts` with six cuts.
`slow-indexer` again stopped in its set-up, and did not show its bug with `--unsynced-clickhouse` added. 
## After the fixes
These used the tests' optimized build of the fixes in `dc35bdc`, on top of `8379158`.
Every step above was right on both databases. So was one more, in which the wallets' folders were restored from `tar` with the database: it halted, and had lost nothing ([Z50](../bugs/Z50-snapshot-of-the-whole-machine.md)).

On SQLite, 3,900 invoices then filled 9 MB of log, so that its tail turned over twice. A snapshot from before the last 1,300 lost none. One from before them all got 2,093 back, and answered `may_be_forgotten` for the rest. Each start took half a second, and halted.

`clock-ahead`, `keyless`, `lost-machine`, both kinds of `restore-under-service`, `database-vanishes`, `database-moves`, `wrong-clock`, `power-cuts` and `small-chunks` showed no bug. The other four were not run again.
The service's 155 tests passed on both databases. The faults of `scripts/test-postgres` confirmed 1,400 withdrawals of 1,400, each once.

The outside check, with `-seed 1 -faulty dark -acts merchant-old-machine`, **failed**. `D2/merchant-goes-back` and `D3/invoice-forgotten` now held, and nothing was paid twice.
But `D68/unanswered` broke twice in 2,166: two requests for a payout were refused for two minutes. The act repeats each request until it is answered, and only then resumes, while a pending payout gets `catching_up` until the resumption ([Z106](../bugs/Z106-a-repeat-revives-a-payout.md)).
That cause is from reading the act, since the record does not hold the refusals. The run also broke `P8/undecided`, which other runs excuse. Its default timetable was not run.

## What Z100 to Z104 cost
Two instances on PostgreSQL made 100 payouts, one at a time, while the server logged each statement with its time. The median payout took 130 ms from request to confirmation. Payouts that come together share most of these statements.

| | Statements for a payout | The server's time, ms | Statements in an idle second |
|---|---|---|---|
| Absences (Z102) | 3.6 | 0.45 | 5.7 |
| The loss (Z103), mostly for the caller's polls | 3.1 | 0.57 | 1.0 |
| All, commits included | 97 | 23 | 148 |

Z101's second look makes no statement unless the instance has been away. Z104's three statements every two seconds were not told apart from the rest.
Z100's three system calls took 5.5 µs when timed alone, and a payout writes the witness about eight times. So together these fixes cost a lone payout about 1 ms.

## The reproductions again, on `bbf38ff`
Each ran once on the release binaries, in a network namespace of its own. None of the fifteen runs showed its bug:
`clock-ahead`, `keyless`, `lost-machine`, `outage` with an indexer and without, `restore-under-service` with a failover and without, `database-vanishes`, `flood` of `/openapi.json` from 1,500 connections,
`database-moves`, `paused`, `wrong-clock`, `small-chunks`, `power-cuts` with six cuts, and `slow-indexer`, to which `--unsynced-clickhouse` was added as before.

The outside check then ran once with `-seed 1 -faulty dark -acts merchant-old-machine`, on the tests' build of the fixes for [Z118](../bugs/Z118-a-log-that-was-used-elsewhere.md) and Z165 to Z168.
Of its 94 checks it broke only `P8/undecided`, which is J21, and which this run did not excuse.

## The default run and an upgrade, on `d85ef45`
The outside check ran once on the release binaries, on a busy machine, with `-seed 95 -excuse P8/undecided,P3/signed-twice-after-loss`. It **passed** in 256 s, and broke only those two checks, 238 and 9 times.
D2, D3, D58 to D65, D67 and D68 held. It has no check for D66. The service was killed seven times, paused twice and given an old database twice. Its slowest answer took 22 s, and all that took over 10 s overlapped two acts in which it was killed.

Services of `8fbde3f` were then upgraded in place, on SQLite and on PostgreSQL, one signing and one halted on each. They had paid and open invoices, and confirmed, cancelled and waiting payouts.
Each kept them all, also when the backup that was taken under `8fbde3f` was restored afterwards, and then paid a new withdrawal.
