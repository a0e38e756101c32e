# Z1656: a payout whose rows turned out void paid again one that was paid apart

> 2027-01-09, `1471fa41`. Rank 2. **Fixed.**

**Found by** a model, as a tester of `1471fa41`.

**How it showed.** A payout timed out. A restored copy thawed, and paid a row by hand. The first folder signed every row anew, and said that none was signed now.

**Cause.** The command checked, and counted, from a review that took pending rows for signed.

**Fix.** The wallet makes the check where it signs, so lists in order have it in Rust and Python too, and it counts what it signs. A review of such a list first looks at its lane. Other lists are not checked: their ids are separate payments, as withdrawals are.

**Cost.** One more read when a payout with pending rows is resumed, and one more pass over the outbox for each list in order.

**Test.** `a_list_whose_rows_turn_out_void_names_each_that_was_paid_apart`, in `crates/client/tests/sdk/once.rs`.
