# The field's words, outside the safety core

> 2027-01-02, `5898da7`. **Holds.**

## The problem
An outside reader counted 78 coined terms, and could not search for what they already knew: a read barrier was a *mark*, a quorum
call a *survey*, disk pressure *room*. Some names meant several things. Three types were called `Outbox`, and four `Allowance`.
[The safety core](safety-core.md) had been rewritten, but the wire's types and every other crate had not.

## What we did
One script renamed everything that crosses a crate, in the code, the planted bugs and the guides. Others had changes under way, and ran
the same script on each of their commits before rebasing, so that the rename itself gave them nothing to merge. Comments and private names followed, a few crates at a time.

The golden files did not change, nor did the hash of 400 simulator seeds' effects. The golden files label each message by its old name, and the test maps the new names to those.

| Was | Is |
|---|---|
| `Ask`, `Answer` | `RequestFrame`, `ReplyFrame` |
| `Refusal`, `Rejection` | `VoteRefusal`, `RequestError` |
| `Mark`, `Meet`, `Readout` | `ReadBarrier`, `AwaitBarriers`, `ReadResult` |
| `Look` | `AccountInfo` |
| `Letter`, `Mail`, carrier | `RelayedMessage`, `RelayPayload`, relay |
| `Outline` | `CertifiedSet` |
| `Held`, `rival` | `ReportedLock`, `conflicting` |
| `Prover`, `Ballot`, `Memo`, `seal` | `InclusionBuilder`, `VoteStatement`, `SignatureCache`, `signatures_hash` |
| `Base`; `Room` | `Snapshot`; `DiskPressure` |
| survey; desk | quorum call; write queue |
| `Outbox` | `SendQueue` on a link, `EffectQueue` in a validator. The wallet's keeps the name. |
| `Allowance` | `BatchLimits`, `ReturnLimits`, `ReplyLimit`, `ClassBudget` |

## What we kept, and why
- **`Network`**, for which the reader proposed `Committee`. It holds the whole genesis, and users meet the word in `--network`, the network folder and the network's id.
- **Stranger** and **`Witness`** are in a setting, in metrics and in JSON, which must not change. A second name in the code would have been one more thing to learn.
- **Knock** is the field's word, from port knocking.

## One limiter, one backoff
- The gateway's engine had three token buckets of its own. They now use the rules' `RateLimit`, whose clock counts whole milliseconds, so a pause is rounded up to one.
- `Backoff` moved to `protocol::time`, since links, the wallet and the merchant cannot depend on the rules. It replaced the hand-written ones there and in the gateway's reads and calls, and every wait is as long as before.
- The lab's wallets keep their own backoffs: they model the SDKs, and fault tests are judged under them. The indexer keeps its bounded set, since it cannot depend on the rules.
  A validator's debts of processor time are not a token bucket: they are repaid more slowly in a backlog.

## What went wrong
The script matched words, not meanings. It turned two local counts called `room` into `disk_pressure`, and the SDK's `survey`, which asks every gateway, into a quorum call.
Both compiled, and passed every test. Only reading found them.
