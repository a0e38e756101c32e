# Z5217: A payout pays `001,250` as 1.25

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the clients.

**How it showed.** `1,250` and `001250` were refused, since each can be read in two ways. `001,250` and `012.500` were paid as 1.25 and 12.50.

**The cause.** Padding was looked for only in an amount with no mark, and a first group that began with a zero could not be thousands. So an amount with both passed each check.

**The fix.** In a file, no zero may stand before another digit of the whole part. Its twin was in `parse_typed_amount`, which took `012.500` at the command line. The browser wallet already refused it.

**The cost.** `0012.50` is refused too, though it has one reading.

**The tests** are `an_amount_that_is_padded_with_zeros_is_refused_whatever_marks_it_has`, in `table/src/tests/spare_columns.rs`, and `a_typed_point_that_may_mark_thousands_is_refused`, in `client/src/amount.rs`.
