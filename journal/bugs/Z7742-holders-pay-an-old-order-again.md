# Z7742: After founding again, a shared account pays an old order again

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester, who read that holders never check references.

**On one network that breaks no promise.** Each draft is a payment. As read, a single offline key also signs again a reference that it has signed itself. The guide now says so.
But after founding again, the guide says that an old order is `unsure`, and holders signed it with no question.

**The cause.** A holder lacks the slots that others signed, so it would always fail the check of a whole history. It skipped that, and the checks of a former network with it.

**The fix.** It skips only that one. As with `lantern sign`, a draft with a reference then needs the file that the error names.
A wrong guess: that the old outbox would do, since any majority has a holder who signed the order. But a folder's own draft does not count as an order there, and a newcomer knows none.

**The cost.** On such a network, each holder must give that word.

**The test** is `no_order_is_paid_again_after_a_new_founding_without_a_holders_word`, in `cli/tests/signing/holders.rs`.
