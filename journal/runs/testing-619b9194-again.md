# Testing `619b9194` again

> 2027-01-09, `619b9194`. **A record.**

Three models that wrote none of the product tested its unchanged programs, for 45 to 55 minutes each, on a busy machine. They found [Z1000 to Z1057](../bugs/README.md#the-bugs-of-619b9194).
The rest of each report follows in its own words. Their storms and checkers are not in the project.

## Validators and gateways

### The records

Its storm records each request and answer, verifies receipts and reads with verifiers of its own, and judges the record. Its load is light: 2 to 22 payments a second. It has no lying validator.
Its faults are kills, pauses, cuts, hung and failing syncs, reboots of all, lost, old and rotten disks, clock steps, and dark validators.

| Storm | Validators | Certified | Episodes | Broke |
|---|---|---|---|---|
| 2, pruning | 13 | 2,431 | 19 | |
| 3, mixed with `8cf3c353`, going back too | 7 | 3,915 | 21 | |
| 4, about 1,700 frozen accounts | 10 | 2,890 | 12 | Z1012 |
| 5, only relays | 10 | 3,901 | 13 | Receipts lost once the archive lost its disk and the rest had pruned (K3) |
| 6, mostly failing syncs | 4 | 4,519 | 12 | Z1003; a stale `missing_predecessor` (as E3 foretold); a false gap (K11) |
| 7, 13 anchored, cores overloaded | 31 | 481 | 5 | |
| 8, mixed | 5 | 2,989 | 20 | Z1003; a stale `missing_predecessor` at the old gateway |

Storm 1 ended on a mistake in the script. In 115 exits on a failed sync, none went on.
`real-failed-syncs.py` had the kernel fail 56 writes or syncs on a thin disk, each followed by a restart and a power cut: no log was damaged, and no rival got a vote.
`pgbouncer.py` (N3, transaction mode) and `relays-big-state.py` (200,000 accounts through a relay) held.

These are the project's outside check with `chaos.patch`, judged also by the earlier tester's `strict.py`.

| Seed | What | Certified | Broke |
|---|---|---|---|
| 10001 | Chaos, anchors, lost disks, loss | 37,376 | J21. The judge's D46 and D49 alarms are two devices' `beaten`, as before |
| 10002 | The upgrade, beside chaos | 72,998 | J21; K11; one 404. **It did not end:** the harness ran `roster approve` on a cut-off machine |
| 10003 | The default timetable, with a vault | 125,227 | J21; J22; K11; five 404s; O9. **It did not end:** the machine's shared disk filled |
| 10006 | The anchors' acts, and a merchant snapshot | 15,954 | J21; J22 |
| 10005, 10007 | The default timetable with a vault; the upgrade | - | Did not end in my hour (my cores were overloaded). I stopped them unjudged; not counted |

### Each promise

- **Tested, and held:** B1, B2, B3, B5, B6, B10, B12, B13 at small size, B14, B15, R4; P1, P2, P4, P6, P7, P9, P10; D3, D7, D9 to D19, D21 to D23, D25 to D27, D29, D32, D37, D41, D47, D48, D50, D51, D58 to D65, D67, D68, D71 to D74, D77, D83, D90 and D115 within their limits, D95, D100, D102, D103, D105, D113, D137 to D139, D143, D145; N3, N15, N16, N36 with no anchor, and N20's failed sync.
- **Held in the records, and broken by a script above:** B7 and P5 (Z1002, Z1005); B8 and N42 (Z1017); B9 and D5 (Z1015, Z1016); D8 (Z1007); D38 and D93 (Z1009); D39 (Z1001); D43 and N46 (Z1010, Z1014); D45, D81 and D94 (Z1004); D82 (Z1008); D118 and N28 (Z1011); N14 (Z1006); N20's logging (Z1002); N43 (Z1018); N50 (Z1009, Z1019); R6 (Z1005, Z1006, Z1013). The N rows here, D45, D82, D93, D94 and R6 were tried only by those scripts.
- **Broken in the records:** B11 and P8 (J21; also Z1016); B4, P3 and R2 (J22); R1, D1 and D20 (E3, Z1003, the 404s); R5 (K3); D6 (O9); D28 and D91 (Z1012); D40, D150 and N52 (K11).
- **Not tested:** B13's size, B16 to B18, D4, R3's known case A4, and every other D and N row. The triggers of A15, V1a, E1 and E2 were not played.

### Leads not followed

- A 404 for a confirmed receipt came up six times, up to 5 s after the receipt, mostly after every process was killed. Validators then hold only the lock, and say `Unsettled`. It has no script.
- Z1017 through a backlog, with no cut, and through a home's `Unconfirmed`.
- One tick may make over 65,536 outcomes for a healthy stream, and so close it, when several large streams expire together (`UNREAD_OUTCOMES`; D22).
- An unreadable sector in an old segment probably ends a running validator at anyone's lookup (`disk.rs`, `record`).
- `enrol --alone`, `leave` and `trust` beside failing syncs. TLS to an anchor. Liars among more than seven validators. Openings in the storms.

## Clients and connectors

### What held

- **`storm_merchant_disks.py`, four runs** (the earlier tester's load and checker, with disk faults added): 7,232 payments and 6,963 payouts, on SQLite and PostgreSQL, with files and a table.
  There were 66 faults: power cuts under the service and under PostgreSQL, EIO at syncs, writes and reads, full disks, a hung disk, and kills or restores just after failed syncs. Nothing was flagged.
  The runs with power cuts and files set `disk_never_goes_back`, which hides Z1024 and Z1032.
- **`storm_wallet_power_cuts.py`:** 38 cuts under `pay`, `payout`, `prune` and the TypeScript file store. All 871 ids were paid exactly once.
- **`storm_clickhouse.py`, four runs:** about 125,000 transfers on two chdb shards, beside a SQLite indexer. Power cuts, kills, pauses, full disks, old and wiped shards, and a month's end.
  No false 404, short statement or missed row. Its only flag led to Z1031.
- **`storm_lying_indexer.py`:** 12 lies to restored wallets, in the command and TypeScript. None paid again, and each found its payment once an honest indexer was added.
- **The mock bucket** (Z1029's control): paged lists, a space in the prefix, and a fifth of all requests failed or cut short. An empty indexer filled from it.

### Leads that were not followed

- A failed `fsync` was only an error code, from strace. No pages were dropped, and no write was torn. A kill while syncs fail may leave a zeroed line in the send log, which is H17.
- `lantern merchant init` on a fast clock sets `opened_at` ahead, and indexers are then never asked for earlier payments (`crates/merchant/src/history.rs`, `since`).
- A service with no key should meet Z1020 with no fault, for any `lantern payout` made by hand. A lying indexer should be able to cause it beside an honest one.
- `lantern merchant key` appends to `merchant.toml` in place. A full disk may leave half an entry.
- `wallet hsm --generate` should lose its folder as in Z1022, after its address has been shown.
- With the shipped units, a folder vault's objects are `0640 lantern`, and the indexer is a dynamic user that may not read them.
- A lying peer's stale pages hold the indexer's shared `resting` lock (`intake.rs`), which may slow honest sources.
- Not tried: the browser wallet, the Python SDK, upgrades, a real ClickHouse server, moving months to `#cold`, and a bucket that checks signatures.

## The operator's tools

### Runs

Every control passed, once each, and twice for Z1057. Four early runs that failed in my own scripts are left out (Z1042, Z1043, and Z1047 twice).

| Showed in | Finds |
|---|---|
| 5 of 5 | Z1041, Z1050, Z1057 |
| 4 of 4 | Z1052 |
| 3 of 3 | Z1040, Z1042, Z1043, Z1046, Z1047, Z1051 |
| 2 of 2 | Z1044, Z1045, Z1048, Z1053, Z1054, Z1055, Z1056 |
| 3 of 4, by timing | Z1049 |

### What held

| Tried | Result |
|---|---|
| An archive misses 9,000 transfers, and returns after a reboot, or after `recover`. Its peers then prune | A new indexer had all 16,001, both times |
| A shop goes back to 8cf3c353 with its old database and outbox, and the new build's log in files | The cancellation, the payout and the invoice were kept. After a move to a table it halted. With the new outbox it refused to start |
| A shop's machine and settings are lost, with its log in a table | `init` refused the table. With it named by hand, the service halted, paid nothing twice, and its statement added up |
| `merchant halt` after a restore, with an older resume in the log | The halt held, twice |
| `--accept-loss` from one old backup, in 13 runs | The network voted again each time, and receipts that were delivered settled |

I ran no random storm under load with a checker of my own. The earlier `walk.sh` covers that ground, so the hour went on runbooks that it lacks.

### Leads not tried

- No systemd was booted. `systemctl reload` of a still running old build, and credentials, are as the last report left them.
- After `--accept-loss`, a wallet whose own transfers were given up stayed pending for 30 s, and did not deliver its own receipts. Seen once. The runbook names only shops.
- Z1053 on a network that 8cf3c353 founded, where the version would fall under accounts that have thawed.
- A new build's wallet command on the hot wallet's folder may upgrade the outbox under an old service, as in Z1043.
- By reading, `genesis describe` takes `https://host:7400` as an endpoint, and `init` goes on with a key file that names an anchor if the row is empty.
- By reading, `anchor leave` on an old machine puts a tombstone on the row of a validator that runs elsewhere.
- By reading, feed cursors are kept by a gateway's place in the list, so a reload that reorders it swaps them.
- S3 vaults, ClickHouse, the container image, nginx, and committees of more than four.
