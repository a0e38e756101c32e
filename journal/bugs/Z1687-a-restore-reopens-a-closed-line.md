# Z1687: A restore reopened a write-off's closed line

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the merchant fixes that followed `d4ce3c25`.

**How it showed.** A second key closed the line, and the database went back to before that. Each new withdrawal was then in doubt.

**Cause.** A restore dropped the lines in the send log.

**Fix.** A restore notes those lines, and closes the books' own where the log has them closed. A repeated write-off keeps the closing too ([Z1689](Z1689-a-write-off-moves-to-another-day.md)).

**Cost.** None.

**Test.** `a_restore_keeps_the_sum_the_date_and_the_closing_of_a_line`, in [`pruned.rs`](../../crates/merchant/tests/service/pruned.rs).
