# F1: "cancelled" was said of an id that another device had paid

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** `lantern cancel --id rent` exited with 0 while the shop had the rent. Another device had filled the slot with its own call-off and then paid that id, or had paid it in an earlier slot.

**Cause.** `cancel` skipped its review if a call-off took the slot, though every device signs the same one. Otherwise it reviewed only from the payment's own slot on.

**Fix.** It always applies the [one rule](../decisions/one-rule-for-already-paid.md), from the first slot that was undecided at signing. The outbox remembers a key that it has freed, so a cancel that could not tell can be repeated. The review for paying could not be used, since it finishes pending payments.

**Cost.** One more quorum read. With no indexer, a cancel beside another device's payments is `unsure`.

**Test.** `an_id_is_not_called_cancelled_if_the_copy_that_filled_its_slot_has_paid_it` and `an_id_is_not_called_cancelled_if_it_was_paid_in_an_earlier_slot`, in `crates/client/tests/sdk/once.rs`.

**In TypeScript.** `cancel` and `resend` review the order from the dead transfer's slot on, and `history()` and the browser wallet say what they find. The test is marked in `sdk/typescript/test/given-up.test.ts`.
