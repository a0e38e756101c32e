# Z7670: Retired keys and one liar can make money, and stop every validator

> 2027-01-10, `7632d766`. Rank 2. **Open.**

**Found by** a model, while it [tried to seal retired keys](../decisions/sealing-retired-keys.md). It is shown in the simulator, and not on real processes.

**How it shows.** Among four, three keys are replaced, and the new ones make a checkpoint. The old three then sign a state with 1,000 more transfers and one more account, which holds 1,000,000. The supply is 200.
One validator in office shows that in its feed. After 5 s, a quorum read of the other three gives the account 1,000,000.
The next build of a checkpoint then fails its own check that the supply never changes, which stops the process. By reading, a restart does not help, since the forgery is the snapshot by then.

**The cause.** It is [Z4804](Z4804-retired-keys-keep-their-power.md), for checkpoints. A validator installs any larger one that verifies, whichever committee signed it, and does not add up its rows.
Z4804's page had this by reading, but only as a false proof of reserves.

**The cure** needs no seal: [two checks](../decisions/sealing-retired-keys.md#smaller-steps) that no true checkpoint can fail. They wait for a second reader and a tester.

**The test** is `a_quorum_of_retired_keys_and_a_liar_make_no_money`, in [`traps/retired.rs`](../../crates/sim/tests/traps/retired.rs). It is expected to fail.
