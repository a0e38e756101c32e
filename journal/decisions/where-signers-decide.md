# Where the wallet and the keyring decide to sign

> 2027-01-10, `a6fbfea4`. **Holds.**

**The problem.** Testers of 0.3.0 found that the keyring lacked three steps that the wallet had: a marker, a look for locks, and an end after a call-off. The aim was for `Rules::turn` to make every decision for both, so that each would have less code.

**What was done.** `turn` now says `Look` and `Mark`, and the keyring obeys. The wallet asks the same `Asked::marker`, and both use one search for a contest. A keyring that finds another's transfer lends the account to a wallet, and has no code of its own for that.

**What was not.** The wallet still does not call `turn`, and both signers grew. `turn` signs one transfer, for the next slot, when nothing is pending. The wallet signs runs of 4,096 ahead of what has settled, behind other processes' rows, with tills and homes. To put it on `turn` is to give that up, or to move most of `review.rs` and `sendable.rs` into the rules. Neither was tried.
So three decisions are still made twice: when to look, whether the last slot is a payment's marker, and whether a closed lane may hide an id.

## What the fixes cost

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
