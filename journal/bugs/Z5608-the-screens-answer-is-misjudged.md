# Z5608: The screen's answer is misjudged

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as tester.

**How it showed.** `[true]` let a payout go, and a yes of over 2,000 bytes never counted.

**The cause.** Serde reads a struct from a list too, and the limit was that of metadata.

**The fix.** Only an object counts, of up to 1 MiB, which the guide says.

**What it cost.** Nothing.

**Its test** is `only_an_object_is_an_answer_and_it_may_have_a_report`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).
