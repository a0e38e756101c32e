# Z7700: A promoted table that lost rows together with the books notes no loss

> 2027-01-10, `7632d766`. Rank 1. **Fixed.**

**Found by** a model, by reading.

**How it showed,** in a test. The books, the table and the machine all failed over, to copies that were behind. Signing halted for the promotion. But a lost invoice got `not_found`, and nothing kept an ended statement from changing, or fenced a lost signature.

**The cause.** A new timeline only halted. Books that kept the lost rows show the loss, but these had none of them.

**The fix.** A promotion counts as `lantern merchant halt` does, unless the process that notes it has seen the books run on since they held all of the old timeline.

**What it cost.** If the service or the books' server restarts around a promotion, resuming costs a reserve, and a period that ends in that time is refused for good, even if the replica was synchronous.

**Tested by** `a_promoted_table_that_lost_rows_with_the_books_denies_nothing`, in [`table.rs`](../../crates/merchant/tests/service/table.rs), which failed without the fix. The next shows that a plain promotion is no loss.
