# Z7121: After founding again, a shop forgets its keys and holds, and so does a new folder

> 2027-01-10, `6b8a55a2`. Rank 1. **Open.**

**Found by** a model, while it mended [KN4](KN4-a-payout-is-paid-again-after-founding.md).

**How it showed.** A shop begins new books. A withdrawal that is repeated with its old `Idempotency-Key` is paid again, and money that the old books held is in the opening balance, where payouts can spend it. A wallet that is restored from its phrase, and the TypeScript SDK, pay an old id again. Only the first was run.

**The cause.** Each keeps its records by network, and the new ledger has no history.

**The fix.** None was tried, for lack of time. New books could take the old ones' payouts and holds. A restored wallet would need an indexer of the old network, or to be unsure of every id.

**What it cost.** Nothing yet.

**Its test** is in [`founded_again.rs`](../../crates/cli/tests/founded_again.rs), and is expected to fail.
