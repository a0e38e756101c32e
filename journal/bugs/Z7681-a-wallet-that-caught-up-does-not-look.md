# Z7681: A wallet that caught up earlier signs a rival of a lock that it could see

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as it [put the wallet on `Rules::turn`](../decisions/where-signers-decide.md). It was shown against a fake committee, and not on real processes.

**How it showed.** `finish` caught up with another device, and paid nothing. That device then left a lock at a few validators. The next `pay` asked no gateway for locks, and signed a rival.

**Cause.** The wallet looked only when its tally was behind. The keyring and TypeScript look whenever the last slot is not their own.

**Fix.** It asks `turn`. A look counts for as long as the `Wallet` is open and the next slot stays the same, so that `prepare` still spares one. The other two look in each call.

**Cost.** A look and a read more, in that case only.

**Test.** `a_wallet_whose_last_slot_was_another_copys_looks_before_it_signs`, in `crates/client/tests/sdk/markers.rs`.
