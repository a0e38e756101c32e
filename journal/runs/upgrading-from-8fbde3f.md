# Upgrading from `8fbde3f`, one node at a time

> 2027-01-02, `8379158`. **A record.**

An independent model upgraded running networks from a release build of `8fbde3f` to one of `8379158`, with `scripts/one-machine --next-build`. The load, the examiner and the checker were the older build's.
There were 100,000 wallets, two gateways, an indexer, a merchant and an auditor, and about 350 payments a second, with cheats and crashing senders. The machine was shared, and over 95% busy. Each run was played once.

The gateways went first. The lab upgrades the indexer and the merchant at half time, so only the third run has [the changelog's](../../CHANGELOG.md) order in full.

| | First | Second | Third |
|---|---|---|---|
| Validators | 4 | 7, of which one lied and stayed old | 4 |
| One was upgraded every | 25 s | 40 s | 30 s, after the indexer |
| And then all honest ones were killed | Yes | Yes | No |
| Confirmed, of those offered | All 29,705 | All 56,410 | All 53,439 |
| The slowest payment | 20.6 s | 6.3 s | 0.4 s |
| The slowest read | 22.5 s | 5.8 s | 1.1 s |
| P1 to P10 | Held | Held | Held |
| Transfers that the indexer lacked | 0 | 0 | 0 |
| The indexer's longest lag | 25 s | 31 s | 25 s |
| The run | **Failed** | Passed | Passed |

The first missed only a limit on `catch_up_s`, which was copied from `upgrade.toml` and has no value without a long absence. The others did not have it.
In that run one load took 9 s, so two validators were in doubt at once, and payments waited for them. The runbook forbids that: wait until one votes before you begin the next.
In the second, each voted 14 to 19 s after it started on the new build, and within 2 s after the kill.
The indexer's lag was not traced. It is about as long as the check of its whole database that follows its own upgrade.

## Damage on the way

Four validators of `8fbde3f` made a checkpoint under a trickle of payments. Each in turn was killed, had every blob damaged, and was started on `8379158`. Each voted after 14 s. The old build then refused the store.

Twenty rounds followed. One validator had its blobs flipped, cut or deleted, and also its `base`, its `label` or both spares. A second was down, or had damaged blobs too. In some rounds the peers had moved on by two checkpoints,
and the victim was killed up to three times as it started. It always kept its log, and voted within 1.4 s. All four ended with all 804 payments, and an audit was exact.

Last, a store got back an older `base` under its log, and was declared. That went unnoticed, though so small a ledger caught up all the same. A larger one, in the simulator, did not ([Z7](../bugs/Z7-a-base-older-than-its-log.md)).
