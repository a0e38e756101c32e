# Z7670: Retired keys and one liar can make money, and stop every validator

> 2027-01-10, `7632d766`. Rank 2. **Partly fixed.**

**Found by** a model, while it [tried to seal retired keys](../decisions/sealing-retired-keys.md). It is shown in the simulator, and not on real processes.

**How it showed.** Among four, three keys are replaced, and the new ones make a checkpoint. The old three then sign a state with 1,000 more transfers and one more account, which holds 1,000,000. The supply is 200.
One validator in office shows that in its feed. After 5 s, a quorum read of the other three gives the account 1,000,000.
The next build of a checkpoint then fails its own check that the supply never changes, which stops the process. By reading, a restart does not help, since the forgery is the snapshot by then.

**The cause.** It is [Z4804](Z4804-retired-keys-keep-their-power.md), for checkpoints. A validator installs any larger one that verifies, whichever committee signed it, and does not add up its rows.
Z4804's page had this by reading, but only as a false proof of reserves.

**The fix** is two checks that no true checkpoint can fail.

- One whose rows do not add up to the supply is refused, in `jobs/reconcile.rs`. Each honest signer checked that sum as it built the state.
- One whose committee is earlier than that of the validator's own checkpoint is passed over, in `follow/mod.rs`. Two checkpoints share an honest seat, which signed under the earlier committee first, and whose states only grow, across new keys too. So the earlier one is never larger, and only a larger one was ever installed.

**The cost** is one addition for each row of a download, and one comparison for each peer at each tick. Neither was timed.
In 700 seeded runs, with 1,351 new keys and 771 installs, the hash of all effects was the same with and without the checks. The simulator's watch now also reports a checkpoint that is out of its committee's order, and none was.

**What is left** is Z4804's. Forged entries still steal. And a validator with no later committee's checkpoint still installs a forged one that adds up, whatever else is in it. That is one with an empty store, and everyone until the new keys have made a checkpoint, which can take a day on a quiet network.

[A second reader](../runs/second-readings-of-0.4.0.md#two-checks-on-checkpoints), a model, found that the checks harm nobody. It also stopped such a validator with a state that lists one row twice, which is left, and with a count that overflowed, which is mended.

**The tests** are `a_quorum_of_retired_keys_and_a_liar_make_no_money` and the three after it, in [`traps/retired.rs`](../../crates/sim/tests/traps/retired.rs). The first two failed without the fix. The third shows what is left, and is expected to fail.

**A tester,** a model, found no harm from the checks on real processes, in 59 changes of keys with newcomers, lost disks, damaged blobs and stores of 0.3.0. By reading, `node/src/refetch.rs` makes neither check as it replaces a damaged checkpoint.
