# F25: an id was `void` for ever in a restored folder

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A gateway showed a lost device's transfer, which a new lane then made void. The folder could never pay that id.

**Cause.** The review gave the void transfer its key back, by its stamp.

**Fix.** By the [one rule](../decisions/one-rule-for-already-paid.md), a dead transfer is no payment. Upgrading an outbox frees the keys that void rows were given.

**Cost.** None.

**Test.** `an_id_whose_transfer_from_elsewhere_became_void_can_be_paid`, in `crates/client/tests/sdk/once.rs`.
