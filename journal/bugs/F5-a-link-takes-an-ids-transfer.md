# F5: after a restore, checking a link let its id be paid again

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** A bill was paid under an id. A restored folder was given the link, and paid nothing. It was then given the id, and paid again.

**Cause.** The link gave its key to the old transfer, and a transfer with a key was never compared with another id.

**Fix.** By the [one rule](../decisions/one-rule-for-already-paid.md), an order is found by its contents, and names nothing. A link's key that an older build gave to a transfer from elsewhere hides nothing.

**Cost.** None.

**Test.** `checking_a_link_after_a_restore_does_not_hide_its_transfer_from_its_id`, in `crates/client/tests/sdk/once.rs`. `old_folders.rs` has such an outbox of `619b9194`.

**In TypeScript.** It did not have this bug, but decided the matter in several places. They are now one, `paid.ts`. The test is marked in `sdk/typescript/test/given-up.test.ts`.
