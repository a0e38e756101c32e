# F11: a payout failed for ever behind a payment that needed the key

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A long payout from an HSM timed out, and could not be resumed. With an encrypted key, a payout failed behind a payment that had to be called off. The PIN or passphrase had been given.

**Cause.** Its review finishes what is pending, and ran while the wallet was locked.

**Fix.** The review unlocks the wallet if it turns out to need the key, as that of `lantern pay` does.

**Cost.** None.

**Test.** `a_payout_uses_its_passphrase_for_what_is_pending_and_says_what_that_is`, in `crates/cli/tests/payouts.rs`.
