# Flaky tests

> 2027-01-10, `5c85fcde`. **A record.**

CI failed in `scripts/test-anchor` after 111 s, and its log was cut before the test's name. `scripts/test` now ends with the names.

## Finding them

A model looped the suites on 32 cores, at load averages of 60 to 400. Load alone showed few, and starved the builds.
So a preloaded library delayed threads instead, by up to 100 or 300 ms: after 3% of their waits, at a fifth of their starts and syncs, and later also around lines of the log. That takes no processor time.

| Test | Before | Cause | Fix | After |
|---|---|---|---|---|
| `on_a_real_network_only_a_witness_in_memory…` | 5 of 22 runs of the suite. Alone and delayed, 7 of 30 | It killed a validator that said "joining", perhaps before its first sync. The word of `init` then rightly still stood | It waits for that sync | 0 of 16, and 0 of 30 |
| `of_two_processes_on_two_primaries…` | 1 of 22 | The snapshot of `SELECT pg_promote()` held up the replay that it waited for, and was cancelled after 30 s. `psql` alone shows that | `pg_ctl promote` | 0 of 16 |
| `of_two_live_processes_with_one_key…` | 1 of 38 | A twin logged that it gives way before its metric said so | The validator sets the metric first | 0 of 8, alone and delayed |
| The shop's `stories` | 1 of 6 runs of the suite. With syncs of the send log delayed by up to 40 to 160 ms, 7 of 8 | The tests stop an instance within their own process. Its thread went on to rename the last run into place, under the next instance's witness. That looks like a reboot, so signing halted | Stopping waits for those threads | 0 of 6, and 0 of 8 |
| TypeScript: `a wallet with no connection signs one funded order…` | 1 of 8 | A race in the SDK, [Z4721](../bugs/Z4721-one-order-signed-offline-twice-at-once.md) | In the SDK | A test that forces the race passes |
| TypeScript: `…end by the timeout…` | 1 of 8, at a load of 170 | It had signed nothing in its 9 s. It shared a thread with seven other tests, which is the likely cause | It runs alone | Not looped |
| `an_idle_http2_connection_takes…` | 1 of 2 later runs of CI, and 2 of 12 alone | Spare memory, [Z4723](../bugs/Z4723-spare-memory-doubles-a-small-gateway.md) | In the servers | 0 of 16, at under 350 MiB of 512 |
| The outside check, as a thaw began | One run by hand | It probes a port, and a child that was forked just then kept it until its `exec` | No fork during a probe | Beside loops of forks, 0 of 3,143 probes, and 222 of 4,555 before |

**The first is very likely what failed in CI.** It waits out 90 s, and its failing runs took 108 to 123 s. No log proves that.
The stories' earlier hang on PostgreSQL may have had the same cause, but its log is gone. Their trail also led to [Z4722](../bugs/Z4722-a-dropped-write-of-the-send-log-goes-on.md).

Three of them have one shape: **a line of the log, an answer or a stop was taken for a state that comes a moment later.**

## Wrong guesses

Ports were suspected, since the suites share them. The anchor's tests hold each of theirs until they end, and none of their failures was a port's. Nor was one a binary that another suite had replaced, though the loops would not have shown that.

## What did not fail

Few runs cannot show a rate of one in fifty.

| Suite | Runs |
|---|---|
| The command's tests of validators, hostile gateways (with `freeze`), merchants, lanes, thaws, payouts, documents and wallets | 3 each, delayed |
| Its other tests, and those of the SDK, the indexer, HTTP and links | 1 or 2 each, delayed |
| The lab's, with the hoarder | 1 or 2 each, delayed by up to 20 ms |
| The demo and the dashboard, in a browser | 5 |
| The outside check | 2 |
| The keyring's two newest tests, on two cores | 24, half of them delayed |

Python, ClickHouse, the open bugs, the two slowest attacks, OpenAPI and Prometheus were not looped.

CI takes 27 minutes. The lab's tests could start earlier, but they have deadlines, and now have the machine almost to themselves. So the lanes are as they were.

## The shop's weaker tests

Nine let a cancellation reach the ledger, which [hid a fault in the send log](../replaced-tests.md#the-shop). They now keep it from there. Three bugs were planted to check that:

| Planted | Outcome |
|---|---|
| An instance does not log another's last write | Both of its tests fail |
| Copying a log back drops cancellations | All five fail |
| Rows that a table lacks cause no halt | Neither of its two had ended after 200 s, where both pass in under 20 |
