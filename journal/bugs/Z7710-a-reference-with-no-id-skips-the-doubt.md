# Z7710: After founding again, a restored wallet pays a reference with no id unasked

> 2027-01-10, `7632d766`. Rank 1. **Fixed.**

**Found by** a model, by reading, while it looked for twins of [Z7640](Z7640-an-order-is-paid-again-under-another-name.md).

**How it showed.** A program gave the Rust wallet, which Python's is too, a reference and no key. A restored folder paid it. On one network it would have looked in the history first.

**The cause.** Only a payment with a key asked whether the folder knows its past.

**The fix.** One with a reference asks too, unless it is a deposit link's.

**What it cost.** Such a program needs its owner's word once, as one with ids does.

**Its test** is `a_restored_wallet_is_unsure_of_a_reference_with_no_id`, in [`founded_again.rs`](../../crates/cli/tests/founded_again.rs).
