# U44: a signer that hangs stops a wallet until its restart

> 2027-01-09, `619b9194`. Rank 3. **Open.**

**Found by** a model, which read what the documents of `619b9194` admitted.

**How it showed.** After one call of an outside signer that never returns, a Rust wallet signs nothing until it is restarted.

**Cause.** `OutsideSigner::sign` takes `&mut self`, so no second call can begin.

**Test.** `a_signer_that_hangs_once_is_asked_again`, in `crates/client/tests/sdk/signers.rs`, is expected to fail.

**What is left.** No fix was tried. The wallet would need a way to make another signer. The merchant service also does not start while its HSM is down.
