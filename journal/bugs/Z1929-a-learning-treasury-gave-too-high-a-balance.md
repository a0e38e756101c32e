# Z1929: Books that were learning gave a balance that was too high

> 2027-01-09, `8c27150a`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`. The test below confirmed it.

**How it showed.** `GET /v1/treasury` gave 300.00 too much, until the write-off.

**Cause.** It cannot answer `catching_up`, since it says why the books are behind. So it gave their sum as it stood.

**Fix.** While the books are learning, the balance is a quorum's. If none answers in 2 s it is still the books', beside a `state` that says that they are not whole.

**Cost.** A quorum read for each such request.

**Test.** `books_that_are_learning_give_no_balance_that_has_been_spent`, in [`loose_ends.rs`](../../crates/merchant/tests/service/loose_ends.rs).
