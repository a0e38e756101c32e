# Z7680: The treasury signs into a slot that its read shows contested

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as it [put the treasury on `Rules::turn`](../decisions/where-signers-decide.md). Five tests on real processes had relied on it.

**How it showed.** The treasury had proved its slot. Two other copies of the key then split the votes on the next. It signed a withdrawal of 90.00 as a third rival, which would have been held with theirs.

**Cause.** It looked for locks only after a start, a halt or a change of leader. It never asked whether its read was undecided. This is the twin of [Z5202](Z5202-a-keyring-signs-into-a-frozen-slot.md).

**Fix.** It asks `turn`, which says to look. So it does after another copy's transfer that has a reference.

**Cost.** While a stranger's frozen payment keeps its reads undecided, each run waits up to a second for the list, and for one more read.

**Test.** `no_payout_is_signed_for_a_slot_that_a_read_shows_contested`, in `crates/merchant/tests/service/thaws.rs`, and `nor_does_one_that_a_read_shows`, in `crates/cli/tests/treasury_lanes.rs`.
