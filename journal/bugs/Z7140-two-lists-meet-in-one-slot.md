# Z7140: A row of an interrupted list can share a transfer with another id

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** the model that mended Z5203, by argument.

**How it showed.** A list with references of its own stops midway, with later rows signed. Another copy pays its marker, which beats the first of those. Its own payment, under another id, then has the very bytes of the next one. Both are called paid.

**Cause.** A run's rows are signed together, so a marker speaks only for the first. It takes the same payee, amount and reference, in just that slot.

**Fix.** A run's marker now says how many rows follow it, in 12 of its bits, beside a tag of 12 and 40 of the id's hash. Any other marker reaches one slot, as those of deposits, of TypeScript and of 0.3.0 do. The later marker has the slots that it reaches.
A row there, whose bytes do not tell its id, is `settled` and not `confirmed`, and to pay it alone is `unsure`. That is worked out from the outbox whenever it is asked, so no format changes. A list that has grown beyond its marker's reach pays another.

The second option below had failed on the contents, which are not needed. The other copy's own transfers beat every row that differs, so the reach alone leaves in doubt only true twins, and rows that won a race with it.

| Option, on paper | Why not |
|---|---|
| Call every row after another's marker unsure | One deposit from a phone would do that to the rest of a payroll, and `--paid-before` refuses rows that follow a beaten one |
| Put the payment's contents in the marker | Its eight free bytes are too few for those of a list |
| Sign each row only once the one before is confirmed | That is sound. It costs a round trip a row, so 4,096 rows take minutes |

**Cost.** A list of 4,096 rows has the same transfers and round trips as before, and one more query of an index that is empty unless a row was beaten.
With references and no stake, among four validators on loopback, it took 2.36, 2.30 and 2.33 s, in turn with 2.41, 2.49 and 2.36 s before. A payment with an id took 71 to 74 ms, and 77 to 78 before. Those were debug builds with optimisation and no LTO, on a shared Zen 5.
A list with references that has grown pays one more marker, so its new rows are not at home, and go one at a time. Two copies that begin different lengths of one list at once sign rival markers.

**It cannot see** a marker whose receipt nobody shows any more, or the rows of a list that 0.3.0 pays, with no marker.

**Test.** `nor_are_the_rows_of_two_lists_that_meet_in_one_slot` and the next, in `client/tests/sdk/markers.rs`.
