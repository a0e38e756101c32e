# Where signers decide to sign

> 2027-01-10, `a6fbfea4`. **Holds.**

**The problem.** Testers of 0.3.0 found that the keyring lacked three steps that the wallet had: a marker, a look for locks, and an end after a call-off. The aim was for `Rules::turn` to make every decision for both, so that each would have less code.

**The first step.** `turn` now says `Look` and `Mark`, and the keyring obeys. The wallet asks the same `Asked::marker`, and both use one search for a contest. A keyring that finds another's transfer lends the account to a wallet, and has no code of its own for that.

**What that left.** The wallet did not call `turn`, and both signers grew. `turn` signs one transfer, for the next slot, when nothing is pending. The wallet signs runs of 4,096 ahead of what has settled, behind other processes' rows, with tills and homes. To put it on `turn` is to give that up, or to move most of `review.rs` and `sendable.rs` into the rules. Neither was tried.
So three decisions are still made twice: when to look, whether the last slot is a payment's marker, and whether a closed lane may hide an id.

## One `turn` for all

| Option | Verdict |
|---|---|
| The wallet and the treasury fill in the keyring's `Books` | On paper only. Most fields would have been empty or made up, since neither keeps such records, and a run of 4,096 would be compared with each of them |
| Move `review.rs` and `sendable.rs` into the rules | Not tried. They are searches of SQLite, which only the wallet needs |
| `turn` takes facts, as TypeScript's port already did | Built. `Footing` has 13, and no default, so a signer that leaves one out does not compile. `wallet-cases.json` holds the port to the same answers |

The keyring's old function is now `errand`, which works the facts out. The wallet asks in the transaction that signs, for a marker too. The treasury asks for its account, for each payout and for the run.
To answer every question found two that had never been asked: [Z7680](../bugs/Z7680-the-treasury-signs-into-a-contest.md) and [Z7681](../bugs/Z7681-a-wallet-that-caught-up-does-not-look.md). The stories had missed both.

After it the stories passed on their fixed seeds, and on 200 new ones (8101 to 8300) for each of the four signers, at the first try. That build did not yet have the shop's last fixes.

**What is still decided elsewhere.**

- Each signer finds its facts in its own store, and a wrong fact is as bad as a question left out. A wallet's review also refuses before `turn` is asked.
- `Wallet::sign` sends nothing, so it pays no marker. The treasury pays none either, and `limit_run` says when it pays a proof.
- The checks of a payee, a screen and an earlier founding, and the offline signer. Openings, refunds and call-offs have their own shared rules.

**The signers did not shrink.** That aim was a wrong guess: the decisions were a few lines each, and the bulk is finding the facts. These are lines that are neither blank nor comments.

| | `6b8a55a2` | Before this step | After it, and the fixes beside it |
|---|---|---|---|
| The wallet | 6,060 | 6,535 | 6,712 |
| The keyring | 1,940 | 2,623 | 2,697 |
| The treasury, with `slots.rs`, `hidden.rs` and `funds.rs` | 1,346 | 1,706 | 1,752 |
| The rules | 946 | 1,026 | 1,107 |

One Python process, in two runs, on a machine with a load of over 60. 0.3.0 is a release build, and the others are debug builds. The noise is as large as any change.

| | 0.3.0 | Before this step | After it |
|---|---|---|---|
| A wallet pays an id. Median of 30 | 41, 41 ms | 15, 19 ms | 19, 27 ms |
| An id with a reference | 41, 42 ms | 30, 36 ms | 30, 46 ms |
| A list of 4,000 | 0.47, 0.35 s | 0.54, 0.50 s | 0.53, 0.58 s |
| A keyring pays from 4,000 accounts | 0.19, 0.26 s | 0.81, 0.93 s | 0.66, 0.72 s |

## What the first step's fixes cost

One Python process, four validators of 0.3.0 and an indexer, on four cores of a busy machine. Two runs of each, in turn. **The new SDK was a debug build, and the old a release build,** so compare each row with the unchanged row above it.

| | 0.3.0 | Now |
|---|---|---|
| A wallet pays an id, which is unchanged. Median of 30 | 41, 45 ms | 62, 43 ms |
| An id with a reference | 56, 46 ms | 82, 85 ms |
| A link, after `prepare` | 27, 21 ms | 43, 55 ms |
| A list of 4,000 with references | 0.54, 0.45 s | 0.82, 0.79 s |
| A keyring pays from 4,000 accounts, which is nearly unchanged | 0.36, 0.27 s | 0.84, 0.69 s |
| The same with references | 0.37, 0.34 s | 1.27, 1.29 s |
| Its first payment after a restart | 0.03, 0.04 s | 0.22, 0.28 s |
| A restored one pays from each | 2.6, 2.4 s | 6.4, 6.7 s |
| It does so again, where all 4,000 have paid that payee that amount before | 0.37, 0.33 s | 1.7, 1.9 s |
| An indexer's 404, or its newest page. One run, with the new servers | 1 ms | 108 ms |

A million accounts, a wide area and ClickHouse were not timed.
