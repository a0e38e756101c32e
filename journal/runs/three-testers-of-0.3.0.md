# Three testers of 0.3.0

> 2027-01-10, `6b8a55a2`. **A record.**

Three models that had written none of the product each tested the release build for up to an hour, on three cores of a busy machine. Their verdicts are model-labelled.
They found Z7000 to Z7003, Z7020 to Z7028 and Z7040 to Z7048, which have [pages](../bugs/README.md). This is the rest of what they reported. The scripts that it names were their own, and only those that show open bugs are kept.

## The core

### The record

`storm.py` records each request and answer, and `judge.py` checks the record afterwards. With `spoil` it noticed a planted stale read and wrong ledgers.
Thirteen records hold 417,864 receipts, 29,985 reads in both forms, 2,216 reads of many accounts, 8,565 lookups, 967 withheld receipts, 3,429 tries at votes for rivals, and 680 faults.

The faults: kills, pauses, suspensions in which the steady clock stands still, steps of up to a year in some or all clocks, cuts, lost packets, resets, blocked UDP, reboots, empty and old disks, restarts of the anchor, new keys, power cuts that drop unsynced writes, and up to `f` snapshots. No validator lied. The judge adds `f` liars' votes to each rival's.

| Run | Seed, seconds and flags | Receipts | What broke |
|---|---|---|---|
| a, b | `1 240 n=4 rate=150`, `2 240 n=13 rate=150`. 2% loss, on TCP alone | 70,328 | Nothing |
| c | `3 300 n=7 lossy anchors keys small` | 70,187 | Z7003 |
| d | `4 300 n=10 lossy small keys disks` | 64,000 | Nothing |
| e, l | `5 300 n=4 rate=100 machines anchors`, `13 270 n=7 rate=40 machines anchors unlisted` | 39,202 | Nothing |
| g, h | `7 30 n=31 rate=40 relays`, `7 70 n=19 rate=40 lossy small relays` | 5,268 | Nothing |
| i | `9 330 n=4 rate=60 machines small` | 12,815 | KN7: a snapshot was exposed, and then two others lost power. Payments stopped, and three gave no ledger |
| j, n | `10 330 n=6 rate=60 anchors disks keys lossy`, `15 220 n=9 rate=40 anchors disks unlisted` | 33,452 | Nothing |
| k | `12 270 n=16 rate=30 disks keys` | 8,609 | Nothing |
| m | `14 200 n=5 rate=1000 lossy small` | 114,003 | Nothing |

The storm gained features between runs, so a seed does not replay its run. Three more runs among 31 stalled, and were stopped with no record: see the first lead.

| Verdict | Promises |
|---|---|
| **Broken** | By Z7000: B3, B5, B11, R2, N2, and so B4, P2, P3, P8, P10, D15. By Z7002: R3, D32. By Z7003: B13, R1, P9, D105, N3, N8. By Z7001: D24, D133. By KN7: B7, P5 |
| Held in the records, but for those triggers | All of the above that a record shows. B2 and B4 met power cuts with anchors, where no recovery hides a lost lock |
| Held | B1, B6, B9, B10, B12, B15, P1, P4, P6, P7, D1, D5, D6, D8, D14, D20, D23, D25, D26, D29, D37, D39, D90, D102, D103, D143, D180 for honest keys, N4, N9, N24 for lookups, N47's verification. R4 and R5 for receipts. D124, by `datagrams.py` too, with a dual-stack listener |
| In doubt | D17: the first lead |
| Not exercised | B8, B14, B16 to B18, R6. B13's ten minutes and 90 million. Every promise about liars, floods, lanes, short receipts, twins, `trust`, `shun`, vaults, archives, upgrades, wallets, shops and indexers. Every id not named here |

Of the kinds of request and fault behind the known bugs, these ran: withheld and abandoned transfers, split votes, relays, small disk budgets, overlapping recoveries, mass reboots, new keys, and old cursors at another gateway. Only KN7 showed. J21 cannot show, since equivocators' payees were not read.

### Leads left

1. **Reads stopped among 31,** with ten dark and no links between the rest, at 2% loss. None ended in 70 to 143 s, in three runs of four, while payments went on. All 21 gave barriers, and none gave a result. Once, reads were still failing 20 s after the links had healed.
   The three cores were full, and the gateways' `relays` threads, at nice 10, were starved, so the rig is not ruled out. Among 19 it did not show. Relayed messages wait in order with no deadline (as read), so a backlog may feed itself.
2. A resumed snapshot whose original had since taken a new life should give way to it for good, as in Z5106 (as read).
3. A checkpoint that is made while all clocks are fast should put off the daily one (N22), by `is_checkpoint_old` (as read).
4. Not reached: `Attest`, which needs about 75 validators and did not fit on three cores. Delayed or reordered datagrams, since this kernel has no `netem`.

## Clients and connectors

### What held

- **Power cuts under clients** (`storm_of_power_cuts.py`): 49 cuts under a keyring with a hook, a Python wallet and a TypeScript wallet. Nothing was lost or paid twice, and all 508 deposits came once.
- **Power cuts under a shop** (`storm.py`, `POWER=1`): 11 rounds, on SQLite with files, and on two instances with PostgreSQL, a table and SoftHSM. Of 3,800 payments and 4,200 payouts, none was lost or repeated. While halted for a reboot, a refund of a payment that had only just been made got 409 `may_be_forgotten`, with `retry: false`.
- **PgBouncer 1.26 in transaction mode** (`BOUNCER=transaction`): two storms with two instances, one with files and one with a table. They had kills, pauses, restores and failovers. No flag.
- **ClickHouse,** as chdb 26 on two shards: old disks for either shard or both, an empty disk, a new cold shard, a month moved as the guide says, a cold disk that went and came back, and power cuts. Searches of 38,000 transfers matched SQLite's. A storm of 57,000 transfers, with pruning and 18 faults, had no false 404 and no short page.
- **SoftHSM:** pay, payout, stake, cancel, finish, thaw, a second folder, `move-all` and `reserves sign`. A shop signs again once its token is back.
- **Replacing a holder,** two of three: each new pair pays, a lane opens, and the leaver cannot sign with a new share.

### Leads left (as read)

- Z7021's kind: a leader that alone cannot reach the screen, the webhook or an indexer keeps the lead too.
- Holders never check a draft's reference (`not_paid_before()` in `custody/src/request.rs`), so an order can be paid twice with no question.
- A stayer who joins a second plan discards its part in the first. One who had confirmed the first can then never join any.
- Behind PgBouncer, the watcher's `application_name` stays on pooled connections, so a dead instance may never be called absent.
- Behind PgBouncer, a migration that changes a table should fail its cached statements. Version 7 changes none.
- `lantern finish` tells the owner of a cancelled payment to "repeat each with its --id" [m, once].
- Not tried: a real ClickHouse server or HSM, an HSM that hangs, S3, more than three holders, lying validators, and Z7020 in TypeScript.

## The operator's tools

### What held
- **A vault in S3** (SeaweedFS 4.18 behind a faulty proxy, `storm_of_vaults.py`): four runs, with 38,000 payments. They had 503s, lost and cut answers, kills, pauses, cuts, reboots, lost disks, flipped bits, new keys, swaps between 0.2.0 and 0.3.0, and a prefix with odd characters. The runs' two unalerted holes were my rig's, by the logs: a parcel that the proxy kept refusing, and a disk that the next step lost, with an alert. Every other hole that an empty indexer had was alerted. Two more runs were void, since two S3 servers shared a socket.
- **A bucket that all four share** was away until all were `full`. Payments resumed within 8 s, after kills, a reboot or a lost disk too. An empty indexer then got all 10,490 transfers.
- **An archive** (`storm_of_archives.py`) gave every receipt after kills during its backfill, restores, a lost disk and new keys.
- **A shop with two instances** (`upgrade_two_instances.py`), with files or a table: upgraded together, killed, rolling, or beside a paused 0.2.0. Then `halt`, and a stopped restore of the old backup. No payout was lost, doubled, or sent once cancelled, by the payee's balance. A backup from before a move to a table halts it, as the guide implies. That run's payouts were not checked.
- **The package** builds and installs. Under systemd 252 (`upgrade_the_package.py`): kills, a reboot, BBR, a bucket's keys, a store on its own volume, an encrypted key, a backup and `recover`, `trust`, and the upgrade from 0.2.0. Going back worked for the validator, the gateway and the indexer.
- With its anchor down on a quiet network, `/ready`, the metrics and `lantern status` were true within seconds.

### Leads left
- `merchant halt` and `send-log` refuse books of version 6, so after restoring the backup from before an upgrade, "halt before you start" needs the old binary. With an emptied table too, 0.3.0 can neither start nor run `send-log` (as read).
- `pg_restore --clean -1` beside a running shop once lost a deadlock to it, and had to be repeated.
- With logs in files, an instance that awaits another probably refuses invoices while `/ready` is 200 (as read). It is Z7045's kind.
- `audit` and `reserves prove` exit with 0 on one stale validator's old checkpoint. They print its true date (as read).
- A plain `kill` (SIGTERM) is never restarted by any unit (as read).
- The copier sends one parcel of 8 MiB at a time, so a bucket that takes over a third of a second for each cannot keep up with the full load (as read).
- Once, the packaged validator took 15 s to vote after a kill, in a starved emulator. Once, a step of the package's script hung: a second upgrade, and then `encrypt-key`. Neither was traced.
- Not run: ClickHouse, PgBouncer, Prometheus, TLS to a bucket, Amazon's own service, and `reserves`, which was only read.
