# Our own verifier

> 2027-01-10. **Holds.**

## The problem

Signatures were half of a validator's work, and four times their floor. With [safe defaults](safe-defaults.md) they were nine tenths of it, since the quicker library was an alpha release and so was off.

[`crates/ed25519`](../../crates/ed25519/src/lib.rs) replaces that library.
