# Z7045: A shop's `/ready` can be 200 while it refuses every write

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as tester.

**How it showed.** One of two instances moved the send log to a table. The other answered 503 to each invoice for good, but its `/ready` was 200.

**The cause.** Only the database's own errors counted as failed writes, and none during a check-in.

**The fix.** So do books of another version, and a table that the settings lack.

**What it cost.** Nothing.

**Its test** is `an_instance_that_its_books_have_left_behind_is_not_ready`, in [`screened_books.rs`](../../crates/merchant/tests/service/screened_books.rs).
