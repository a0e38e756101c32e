# U11: Deposit links stopped matching once the books were lost

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

A model that tested `619b9194` listed it, from the limits that the documents admitted. 

**Cause.** Books that had no wallet, or whose signer's signatures vary, drew a random secret for their links.

**Fix.** New books derive it from `link_key`, which is in the settings' backup. It costs nothing.
Books that exist must keep their secret, or their links would change. For those, only a backup of the database or the log brings the links back.

**Test.** `a_service_without_the_key_gives_the_same_deposit_links_from_its_settings_alone`, in [`guards.rs`](../../crates/merchant/tests/service/guards.rs).
