# Z1823: With no quorum, a withdrawal of less than the reserve hung, and got 503

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `8c27150a`.

**How it showed.** With two validators paused, 5.00 was taken in 5 s. 4.99 got 503 after 32 s, and so did the repeat of one that was confirmed.

**Cause.** Whether the recipient's account is open was read apart from whether it is frozen, with no limit of its own, and no way to ask later.

**Fix.** A repeat is answered from the books, as in a batch. A new one is taken after 3 s, with `unopened_since` set. Every change to a payout puts one that has this back to wait for a read, and only a quorum's word that the account is open clears it.
If the account turns out to be new, the payout awaits a second key, who can cancel it. An approval only has it read again.

**What failed.** A first fix took a new one too, and asked about its recipient later. It kept that question in the payout's `problem`, which a limit overwrites and an approval clears. That caused [Z2015](Z2015-one-approved-withdrawal-of-less-than-the.md), which was worse, so it was undone.

**Cost.** One more query for a withdrawal of less than the reserve, and one more column. In an outage, a withdrawal that would have been refused with 400 is taken, and then needs a person.

**Tests.** `the_repeat_of_a_small_withdrawal_is_answered_with_no_quorum`, in [`guards.rs`](../../crates/merchant/tests/service/guards.rs). Beside it are `a_small_withdrawal_does_not_hang_with_no_quorum`, `a_small_withdrawal_is_taken_with_no_quorum`, and one that restores and approves such a payout. Those failed without the fix.
