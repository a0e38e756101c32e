# Z6007: Retired keys write the next genesis, or a proof of reserves

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model that read the code. Another showed it, as a tester.

**How it showed.** Three retired keys ran a network of their own. Its larger checkpoint replaced the true ledger, with exit 0. Its proof of reserves passed too.

**The cause.** Any committee's checkpoint counted, and the largest won.

**The fix.** The newest committee ranks first. An older one's checkpoint that the newer cannot contain is refused, and so is a fork in the rosters. `Network::could_be_forged` says when a committee's retired keys and `f` liars are a quorum. What only such a committee has signed makes the result incomplete, and its proof of reserves fails. See [the decision](../decisions/founding-fails-closed.md).

**What it cost.** Once that many keys have changed, which is two among four, no proof of reserves can be made until the next checkpoint, and older ones no longer verify. A folder that lacks the rosters still takes a forged proof.

**Its test** is `retired_keys_write_no_genesis`, in [`cases.rs`](../../crates/remains/tests/remains/cases.rs), and the one with this id in [`reserves.rs`](../../crates/client/tests/sdk/reserves.rs).
