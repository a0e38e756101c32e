# Z1660: the upgrade took a payment that was cancelled too late for a link

> 2027-01-09, `1471fa41`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `1471fa41`.

**How it showed.** After the upgrade to outbox 9, each month's payment to one reference needed `--not-paid-before`.

**Cause.** Any named row with a till was taken for a link's, but `cancel` writes a till too.

**Fix.** That till is passed over. The step still runs from version 8, which may hold rows of version 7.

**Cost.** Version 7 did not record links, so two cases cannot be told from their twins. A link that it paid under an id, and that `cancel` then reported as paid, is not known as a link. A deposit link with an expiry and an id is taken for an order, so its repeats need the word.

**Test.** `an_upgrade_does_not_take_a_late_cancel_for_a_link`, in `crates/client/tests/sdk/old_folders.rs`.
