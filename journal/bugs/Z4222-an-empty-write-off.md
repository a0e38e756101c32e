# Z4222: A write-off records an empty line, and halts for nothing

> 2027-01-10, `286bb37a`. Rank 3. **Fixed.**

**Found by** [making the shop's mock thaw](../decisions/the-shops-last-wrong-answers.md#a-mock-that-thaws).

**How it showed.** Books were restored to before a lane had closed. The send log brought back the next lane's payouts, all confirmed. A write-off that came before the books had passed to that lane took those slots for lost. It added a line of 0.00 to the statement, and halted.

**Fix.** If every slot is confirmed and no sum is lacking, the answer is `catching_up`.

**Test.** `a_restore_keeps_the_sum_the_date_and_the_closing_of_a_line`, in [`pruned.rs`](../../crates/merchant/tests/service/pruned.rs), failed without it.
