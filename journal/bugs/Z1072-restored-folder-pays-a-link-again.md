# Z1072: after a restore, a paid link was paid again by its reference

> 2027-01-09, `619b9194`. Rank 1. **Partly fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** A restored folder said that a link was paid. It then paid the same order by `--reference`, or signed a draft for it.

**Cause.** Only a link that the folder had signed itself counted, and a payment with no key is never reviewed.

**Fix.** A link that the folder finds paid joins its [list of orders](Z1071-link-with-an-id-paid-again.md).

**Cost.** The first repeat of such a link writes to the outbox.

**Test.** `a_restored_folder_that_has_called_a_link_paid_does_not_pay_its_reference`, in `crates/client/tests/sdk/once.rs`.

**What is left.** A restored folder that has never been given the link still pays its reference, if the payment has no id, and signs such a draft. The history does not say whether a reference was an order's or a deposit's. Reviewing them all would stop each repeated deposit after a restore, and an offline folder has no history. `a_restored_folder_that_never_saw_a_link_does_not_pay_its_reference` is expected to fail.

**In TypeScript.** Every payment with a reference is an order there, whether or not it has a link, so by reading it has no such bug.
