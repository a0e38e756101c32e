# Z5300: Founding again picks a history that was given up

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the operator's tools.

**How it showed.** A network of 0.2.0 accepted a loss, and a slot was used again, for 900.00. One store from before the loss had the largest checkpoint. The 900.00 was undone, with exit 0.

**The cause.** Whatever lay below the checkpoint was passed over unverified, and checkpoints were ranked by size and never compared.

**The fix.** Rivals are compared in every slot. Each lower checkpoint must lie within the base, row by row. The transfers below the base must fit its sums. Any of those refuses the sources, and names two. A transfer that was first certified over 7 s after the base, in a slot below it, makes the result incomplete.

A checkpoint holds only sums. So a lone receipt that is older than the base, and fits its sums, still passes if no source has its rival. The base is then the later history.

**What it cost.** Each entry below the checkpoint is now verified once, and each of its transfers takes about 50 bytes of memory. So leave out a vault's hours from before the checkpoint, if it has billions.

**Its test** is `a_history_that_was_given_up_is_noticed_below_its_checkpoint`, in [`cases.rs`](../../crates/remains/tests/remains/cases.rs).
