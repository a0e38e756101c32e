# Z7120: Founding again undoes a payment that its stores voted for, and says complete

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, while it mended [Z5307](Z5307-damage-is-called-complete.md).

**How it showed.** It was read in the code, and a test had asserted it. A client has its receipt before any validator has the certificate. If the network ends between the two, the stores hold only locks, and the result was `complete`.

**The cause.** Only certificates were read.

**The fix.** Each lock above a store's checkpoint, in a slot that no source has a certificate for, is listed as `unfinished`, and the result is incomplete. Operators then know whom to ask for a receipt.

**What it cost.** The votes above each checkpoint are read once more. A network that ended under load, or that has a frozen account, never gives exit 0: split votes cannot be told from a hidden receipt.

**Its test** is `two_stores_and_a_shops_receipt…`, in [`founding.rs`](../../crates/cli/tests/validator/founding.rs).
