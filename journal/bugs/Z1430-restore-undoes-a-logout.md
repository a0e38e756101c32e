# Z1430: A restore undid a logout

> 2027-01-09, `d4ce3c25`. Rank 3. **Fixed.**

**Found by** a model, as a tester of `d4ce3c25`.

**How it showed.** A cookie that had logged out worked again after a restore.

**Cause.** A logout was not in the send log.

**Fix.** It is.

**Cost.** One entry for each.

**Test.** `a_restore_does_not_undo_a_logout`, in [`office.rs`](../../crates/merchant/tests/service/office.rs).
