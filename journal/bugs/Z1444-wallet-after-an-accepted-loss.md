# Z1444: after an accepted loss, a wallet that had paid since the backup could not pay

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** The network went on from a backup that lacked a wallet's last payments. Its next payment stayed pending.

**Cause.** A wallet never sent a receipt again.

**Fix.** If a read does not count a receipt that the outbox held before it began, the wallet delivers its receipts from there on.

**Cost.** One more read of the outbox before each quorum read. A receipt that was pruned must be delivered by hand.

**Test.** `a_wallet_delivers_its_receipts_to_a_network_that_has_lost_them`, in `crates/client/tests/sdk/funds.rs`.
