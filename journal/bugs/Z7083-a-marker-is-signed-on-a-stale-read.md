# Z7083: Beside a second copy, a payment with a marker can fail as if the disk were damaged

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as a tester of the fix of Z5203, which had brought it. No release has it.

**How it showed.** An indexer's page held one transfer more than the read had counted. The payment failed with `UNIQUE constraint failed`. Nothing wrong was sent.

**The cause.** A payment checks that its slot is still free in the outbox, and its marker did not.

**The fix.** Both ask `is_next_slot_taken`, and read again. That costs one lookup.

**The test** is `a_marker_is_not_signed_for_a_slot_that_an_indexer_has_just_shown_taken`, in `client/tests/sdk/markers.rs`.
