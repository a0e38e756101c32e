# Z1689: After a restore, a write-off left its closed period

> 2027-01-09, `d4ce3c25`. Rank 2. **Fixed.**

**Found by** a model, as a tester of the merchant fixes that followed `d4ce3c25`.

**How it showed.** A recorded period was given with a write-off in it. After a restore and a second write-off, the line was in the next period instead.

**Cause.** A restore dropped the lines in the send log, and the new line was dated anew.

**Fix.** A write-off first lists again each logged line whose slots it covers, with its id, date and closing. Only what is left over gets a new line.
A mark under the line's id was rejected: the id names the slots, and the second write-off also covers those that were paid since. Taking the line straight from the log was rejected too, since restored books may yet find its receipts.

If the restored books find some of a line's receipts, those transfers take the line's date, and their sum leaves it, in the log too.
If those were its first slots, a later write-off begins after them. The first fix then passed over the line, and dated the rest anew. Now a line needs only the slots that have not left it under its date.

**Cost.** One more small read for each run that is confirmed.

**Test.** `a_restore_keeps_the_sum_the_date_and_the_closing_of_a_line` and `a_write_off_stays_in_its_period_though_restored_books_find_a_part_of_it`, in [`pruned.rs`](../../crates/merchant/tests/service/pruned.rs).
