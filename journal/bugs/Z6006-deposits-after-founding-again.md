# Z6006: After founding again, new deposits are dropped, and held ones are freed

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed, but for a shop's holds.**

**Found by** a model that read the code. Two more showed it, as testers, one as Z5611.

**How it showed.** Sequences begin again. A shop gave a deposit of 700.00 the `data.id` of an old one of 5.00, so a backend that followed the guide never credited it. A keyring repeated a `transfer.id` too, and spent a deposit of 500.00 that it had held.

**The cause.** No id had the network in it. A keyring has an inbox for each network, and counts an opening balance as screened.

**The fix.** On a network whose genesis [says that it was founded again](KN4-a-payout-is-paid-again-after-founding.md), a deposit's id has the network in it. That depends on the genesis alone, so books or a folder that are lost give the same ids again. In Python it is the deposit's `transfer.id`, which the guide has programs keep.

A new inbox begins with the former network's held and unscreened deposits. Each has 2^53 added to its sequence, so that no new deposit has its slot.

**What is left** is [Z7121](Z7121-what-a-new-founding-still-forgets.md).

**What it cost.** Ids on other networks are unchanged. A Rust program must use `Deposit::id`. A carried deposit's receipt stays in the old inbox.

**Its test** is in [`founded_again.rs`](../../crates/cli/tests/founded_again.rs).

**A second reader,** a model, [found the edited copy of the tester's script as strict](../runs/second-readings-of-0.4.0.md#changed-tests).
