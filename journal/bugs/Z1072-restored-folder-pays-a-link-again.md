# Z1072: after a restore, a paid link was paid again by its reference

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fixes to `619b9194`.

**How it showed.** A restored folder paid an order by `--reference`, or signed a draft for it, though its link had been paid before the restore.

**Cause.** Only a link that the folder had met counted, and a payment with no key was never reviewed.

**Fix.** A first fix listed the links that a folder finds paid, which missed one that was never given the link. The history does not say whether a reference was an order's, so every payment with a reference is now compared with what other folders signed. A deposit link is exempt. An offline folder signs a reference only if it knows every earlier slot.

**Cost.** After a restore, a bare reference needs an indexer or `--not-paid-before`, and so does one that repeats an earlier amount. An offline folder that was restored, or has changed lanes, needs that word for each reference. Each such payment takes three more transactions that only read the outbox.

**Test.** `a_restored_folder_that_never_saw_a_link_does_not_pay_its_reference`, in `crates/client/tests/sdk/once.rs`.
