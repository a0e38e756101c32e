# Z5607: One unanswered question delays every other by 15 s

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as tester.

**How it showed.** While the screen was silent about one payout, each other took 15 s.

**The cause.** Verdicts were stored a page at a time.

**The fix.** Each counts as it comes. First questions and repeated ones have 128 places each, so those that keep hanging take none from new ones.

**What it cost.** If over 128 first questions hang at once, the next waits for one to time out.

**Its test** is `a_question_that_hangs_holds_up_no_other`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
