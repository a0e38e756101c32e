# Z5302: Founding again burns a thawed account's stake

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model that read the code. Another showed it, as a tester.

**How it showed.** An account that had bought a depth of 4,096 after a thaw had 16 on the new network, and 25.50 was "left out".

**The cause.** Each lane has its own stake address, and only that of lane 0 was known.

**The fix.** The stakes of all an account's lanes are added to that of lane 0, in which it begins again.

**What it cost.** Nothing.

**Its test** is `the_stake_of_a_later_lane_is_the_accounts_stake_again`, in [`cases.rs`](../../crates/remains/tests/remains/cases.rs).
