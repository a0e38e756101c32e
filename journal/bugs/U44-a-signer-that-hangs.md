# U44: a signer that hangs stops a wallet until its restart

> 2027-01-09, `619b9194`. Rank 3. **Partly fixed.**

**Found by** a model, which read what the documents of `619b9194` admitted.

**How it showed.** After one call of an outside signer that never returns, a Rust wallet signs nothing until it is restarted.

**Cause.** `OutsideSigner::sign` takes `&mut self`, so no second call can begin.

**Fix.** A signer may give a spare, which takes over once the first has been busy for all of a later call's time. The one for PKCS #11 does, with a new session. They share the PIN, so one refusal drops it for all. Making `sign` take `&self` would break every signer that users have written.

**Cost.** Two calls time out first. Each call that hangs keeps its thread and its session.

**Test.** `a_spare_takes_over_from_a_signer_that_hangs`, in `crates/client/tests/sdk/signers.rs`. No real HSM was made to hang.

**What is left.** A signer with no spare still needs a restart: `a_signer_that_hangs_once_is_asked_again` is expected to fail. The merchant service also does not start while its HSM is down.
