# The history, after Z61

> 2027-01-02, `41281c3`. **A record.**

These ran once each, on three cores of a machine that was heavily overloaded. So the times say little. Unless a row says otherwise, the build was a development one, of the code just before [Z61's fix](../bugs/Z61-damage-that-is-not-yet-found.md) was last changed.

## Every indexer away

[The outside check](../../check/README.md) played `-acts indexers-away -faulty dark` against a release build of `41281c3`. For the last two rows a copy of it was changed. [K3](../bugs/K3-every-indexer-is-down.md) says what follows.

| Change | Broken, beside J21's check |
|---|---|
| None | D48 1, D71 40,084, D73 2,550, D74 2. Both indexers said `incomplete`, with 20,042 `missing`. The merchant service's books were whole. |
| One honest validator is an archive | Only D27, since the check holds that archive to a budget. The indexers became complete unaided. |
| The merchant service is down too | The same four, and D59, D67 and D68. Its books lacked 3,153.00. It reported just that sum, 27 s after its start, and from then on failed `/health`. Three paid invoices stayed open, and none expired. A refund was still being refused at the end. |

## Outside testing's cases

They ran from copies with other ports, and with the default disk budget's text brought up to date.

| Case | Outcome |
|---|---|
| A clock that was a day fast | The follower gets its payments. |
| A statement through nginx, broken off | The client gets an error. The script does not catch that, and so exits with 1. |
| An indexer that is cut off | `following` is 0. `promtool` passes the tests of the alerts. |
| An archive without its settings | It is refused, and its log is whole. |
| The explorer, in Chromium | As written, it waits in vain for damage that was mended within 4 s. With the damage done after the pruning, the overview says that the database is damaged, and the account shows no balance. It still exits with 1, since it looks for the older word "differ". |
| The write-ahead log, beside searches | At most 117 MB was seen, over 275,564 transfers. |

## An upgrade, and damage

Two real indexers of `8fbde3f`, on SQLite and on two ClickHouse shards, stored 6,000 payments and were upgraded in place. Neither reported damage, and each one's cursor gave just the ten later payments. Then validators pruned, and a statement of 36,010 lines was asked for again and again. No answer was wrong.

| Damage, while it ran | Outcome |
|---|---|
| A ClickHouse shard was dropped (I3) | Refusals for 71 s, until it was mended from its peer. |
| SQLite lost a proof and a row, and `eras` went negative, while its peer was down (I5, Z62) | A new indexer copied all 35,963 sound transfers from it. Both named the same count of holes, and both were whole once the peer was back. |

## `lantern-lab history`

Each run had four validators, and killed the indexer once. "Before" is `41281c3`, built in the same way. No run had a transfer missing or repeated.

| Database | Faults | Transfers | First page, p50, before | After |
|---|---|---|---|---|
| SQLite | One liar | 90,000 | 15 ms | 18 ms |
| ClickHouse 18.16, two shards | One liar | 20,000 | 44 ms | 88 ms |
| The same, on servers with 500 other databases | One liar | 30,000 | 221 ms | 606 ms, and some timed out |
| SQLite | `--chaos 1` | 22,500 | Not run | 11 ms |
| ClickHouse 18.16, two shards | `--chaos 2` | 22,500 | Not run | 93 ms |

## One timeout that was not seen again

Shortly before Z61's fix was committed, `no_answer_leaves_out_what_is_lost_while_it_runs_or_while_it_is_down` waited 90 s in vain on ClickHouse, once. The cause was not found.
The committed code then passed it over 30 times, with up to six at once, and three times with both servers starved on one core, where the longest wait that was read was 29 s. The runs that were traced showed no second alarm.
A test that waits for an indexer now prints why that is incomplete, or what it waits for.

A second search did not find the cause either. The test of `8379158` ran 12 times, with up to five at once on starved servers. No wait ran out, and no mutation was seen unfinished for over 2 s.
The last five runs failed on status 429, [which the test took for a wrong answer](../replaced-tests.md#a-query-that-never-had-its-turn).
Reading found one wait in a repair that had no end, [Z88](../bugs/Z88-a-repair-waits-for-ever.md). It needs a late insert or a killed deletion, and nothing shows that this was it.

Nor did a third search, on the code of [Z147's fix](../bugs/Z147-an-altered-copy-of-a-month.md). The test ran 16 times, four at once on a machine with a load of 60, and took 20 to 33 s. Each of its 256 harms took one survey, so the pause that doubles between surveys played no part.
Three runs on servers that held 500 other databases took 20 s each.

## On `8379158`

Release builds, once each, on a machine with a load of several hundred. So the times say little.

Outside testing's cases ran from copies with other ports and the present default budget. Two were brought up to date, for the reasons above: the statement's catches the client's error, and the explorer's does its damage after the pruning, and looks for "damaged".

| Case | Outcome |
|---|---|
| A clock that was a day fast | The follower is told `restarted`, and gets all three payments. |
| A statement through nginx, broken off | The client gets an error. |
| An indexer that is cut off | `following` is 0. `promtool` passes the tests of the alerts. |
| An archive without its settings | It is refused, and its log is whole. |
| The explorer, in Chromium | The overview says that the database is damaged. With holes, an account has a warning and no balance. |
| The write-ahead log, beside searches | At most 127 MB was seen. |

`lantern-lab history` had four validators, and killed the indexer once. ClickHouse was 18.16, with two shards. No run broke a promise.

| Database | Faults | Payments | Missing | Repeated | First page, p50 |
|---|---|---|---|---|---|
| SQLite | One liar | 45,000 | 0 | 0 | 41 ms |
| ClickHouse | One liar | 45,000 | 0 | 0 | 248 ms |
| SQLite | `--chaos 3` | 30,000 | 0 | 0 | 41 ms |
| ClickHouse | `--chaos 4` | 30,000 | 0 | 0 | 150 ms |

**An upgrade among kills.** Under a steady load, an indexer of `8fbde3f` was killed ten times, and then one of `8379158` eight times on the same database. That was done on SQLite, and on two ClickHouse shards.
Neither reported damage. A follower of each got all 23,400 payments once, and was never restarted. Each statement had them all, and each indexer proved itself complete.
By reading, a kill of the old build between a commit's proofs and its transfers leaves proofs that the new one takes for damage, which costs one survey. These kills did not meet that moment.

## On `bbf38ff`, and with the fixes of Z21 and Z160

Once each, on a machine with a load of 60 or more. Outside testing's cases ran against a release build of `bbf38ff`, from copies that were brought up to date as above. None showed its bug.

| Case | Outcome |
|---|---|
| A clock that was a day fast | The follower is told `restarted`, and gets all three payments. |
| A statement through nginx, broken off | The client gets an error. |
| An indexer that is cut off | `following` is 0. `promtool` passes the tests of the alerts. |
| An archive without its settings | It is refused, and its log is whole. |
| The explorer, in Chromium | The overview says that the database is damaged. With holes, an account has a warning and no balance. |
| The write-ahead log, beside searches | At most 124 MB was seen, over 294,586 transfers. |

`lantern-lab history` made 45,000 payments among four validators, and killed the indexer once. ClickHouse was 18.16, with two shards. The nodes were development builds with the rest of [Z21's fix](../bugs/Z21-late-receipts-not-listed.md), and in the last two rows with [Z160's](../bugs/Z160-an-archive-stops-looking.md). No run broke a promise.

| Database | Faults | Checkpoints | Missing | Repeated |
|---|---|---|---|---|
| SQLite | One liar | 0 | 0 | 0 |
| ClickHouse | One liar | 0 | 0 | 0 |
| SQLite | `--chaos 5` | 6 | 0 | 0 |
| ClickHouse | `--chaos 6` | 10 | 0 | 0 |
| SQLite | One liar | 7 | 0 | 0 |
| ClickHouse, twice | One liar | 7 and 10 | 0 | 0 |

In those last two runs on ClickHouse, the first proof after the kill came 16 s after the indexer was following again. Proofs had come about every 5 s before. That was not traced.

## Earlier runs under load

These are all the runs of [`lantern-lab history`](../../crates/lab/README.md#the-history) that lasted over a minute. Each had four validators, of which one lied, and killed the
indexer once. Everything ran on one shared machine, with one disk, and ClickHouse was one server, of version 18.16, which is no longer accepted. No run had a transfer missing or repeated.

| Database | Load | Wallets | Cores | Found, p99 | First page, p99 | The busiest account's | With receipts | Recovery | Commit |
|---|---|---|---|---|---|---|---|---|---|
| ClickHouse | 150,000/s for 300 s | 4M | 20 | 1.3 s | 48 ms | 44 ms | 141 ms | 14 s | `12302fb` |
| ClickHouse | 150,000/s for 130 s | 40M | 20 | 1.8 s | 61 ms | 61 ms | 85 ms | 27 s | `12302fb` |
| SQLite | 15,000/s for 150 s | 4M | 8 | 1.3 s | 7 ms | 8 ms | 22 ms | 4 s | `2ebbb88` |
| SQLite | 15,000/s for 300 s | 4M | Shared with builds, and overloaded | **17.8 s** | 93 ms | 91 ms | 197 ms | 23 s | `12302fb` |

"Found" counts from a payment's receipt, and leaves out the recovery, which is from the kill until the indexer had caught up. In the first run the
indexer used half a core and 860 MiB, and ClickHouse used 0.8 of a core. These histories were minutes long, and fitted in memory. A search of one that
is months long, on cold disks, has not been measured. Nor has following a hundred live validators.
