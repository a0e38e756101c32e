# Z5306: A shop that goes back to 0.2.0 sends a `cancelling` payout

> 2027-01-10, `6b8a55a2`. Rank 3. **Fixed.**

**Found by** a model, as tester.

**How it showed.** 0.2.0 was started on a backup, beside a send log of 0.3.0. It called that damaged, and halted. Once resumed, it sent the payout.

**The cause.** A send log in files had no version.

**The fix.** The file `id` ends in one. It is not UTF-8, so 0.2.0 and 0.3.0 refuse to start. It is written in place, since a new file would be taken for a copy of the log.

**What it cost.** To go back, an operator must give the log up, as after a lost machine. The old releases' message names the folder, but not the reason.

**Its test** is the last in [`restores.rs`](../../crates/merchant/tests/service/restores.rs).
