# Z1823: With no quorum, a withdrawal of less than the reserve hung, and got 503

> 2027-01-09, `8c27150a`. Rank 3. **Open.**

The fix below was undone, with its test, since it caused [Z2015](Z2015-one-approved-withdrawal-of-less-than-the.md), which was worse.

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** With two validators paused, 5.00 was taken in 5 s. 4.99 got 503 after 32 s, and so did the repeat of one that was confirmed.

**Cause.** Whether the recipient's account is open was read apart from whether it is frozen, with no limit of its own, and no way to ask later.

**Fix.** Both are one question, which is asked again until a quorum answers. A payout that then proves too small for a new account stays `unsigned`, and says so.

**Cost.** Its recipient is read twice a second, until it is cancelled or that account is opened.

**Test.** `a_small_withdrawal_is_taken_with_no_quorum_and_signed_only_for_an_open_account`, in [`guards.rs`](../../crates/merchant/tests/service/guards.rs).
