# KN4: After founding again, a repeated payout pays every row again

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed for a folder that is kept.**

**Found by** a model that listed the known bugs. Only the guide had said so.

**How it showed.** A wallet keeps its folder, but has an outbox for each network. So an id that was paid just before the loss, and is repeated after it as the guides advise, was paid twice.

**The cause.** Nothing told a network that was founded again from any other, and nothing looked at the old outbox.

**The fix.** `genesis balances` ends its file with a row of 0 that names the old network, and `assemble` puts that in the low half of the `epoch`. On such a network, Rust's wallet and keyring look each new id up in the folder's other outboxes, and answer `unsure`. They cannot say "paid", since the founding may have undone that payment.

To look there on every network was rejected: a folder that pays one id on a test network and then on a real one would be stopped. A heading or a title as the mark would have broken programs that read the file.

**What is left** is [Z7121](Z7121-what-a-new-founding-still-forgets.md).

**What it cost.** Nothing on other networks. On such a one, each call that signs opens the old outbox once, until that is moved away. That was not timed.

**Its test** is in [`founded_again.rs`](../../crates/cli/tests/founded_again.rs).
