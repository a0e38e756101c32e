# T16: Approving a payout that has just been cancelled gives no message

> 2027-01-09, `619b9194`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `619b9194`.

**How it showed.** Approving a payout that a colleague had just cancelled led only to its page.

**Cause.** The form did not say what it was drawn from.

**Fix.** That of T11, which refuses an outdated form, and says that nothing was done. The books still do not note who cancelled.

**Cost.** None.

**Test.** `approving_what_a_colleague_has_cancelled_says_that_nothing_was_done`, in [`office.rs`](../../crates/merchant/tests/service/office.rs). It passes on `d4ce3c25` too, which has that fix.
