# Z7140: A row of an interrupted list can share a transfer with another id

> 2027-01-10, `6b8a55a2`. Rank 1. **Open.**

**Found by** the model that mended Z5203, by argument.

**How it showed.** A list with references of its own stops midway, with later rows signed. Another copy pays its marker, which beats the first of those. Its own payment, under another id, then has the very bytes of the next one. Both are called paid.

**Cause.** A run's rows are signed together, so a marker speaks only for the first. It takes the same payee, amount and reference, in just that slot.

**Fix.** None yet. The list does report its beaten row.

| Option, on paper | Why not |
|---|---|
| Call every row after another's marker unsure | One deposit from a phone would do that to the rest of a payroll, and `--paid-before` refuses rows that follow a beaten one |
| Put the payment's contents, and the run's length, in the marker | Its eight free bytes are too few for those and the id. It would also miss a later row of the other's list |
| Sign each row only once the one before is confirmed | That is sound. It costs a round trip a row, so 4,096 rows take minutes |

**Cost.** None.

**Test.** `nor_are_the_rows_of_two_lists_that_meet_in_one_slot`, in `client/tests/sdk/markers.rs`, which is expected to fail.
