# Z7070: A restore brings back a screen that was removed, and nothing is credited or paid

> 2027-01-10, `6b8a55a2`. Rank 2. **Partly fixed.**

**Found by** a model, as tester, in changes that came after that commit.

**How it showed.** A screen was removed. PostgreSQL was then restored under the running service, from a backup of when it was there. Every deposit and withdrawal waited until a restart. In reverse, after a restore from before a screen, an instance that had yet to restart let everything past it.

**The cause.** Whether the last start had a screen was only in the books, which go back.

**The fix.** It is a mark, so the send log brings it back. While a log is awaited, a process that has ever seen a screen credits no deposit at once. `lantern merchant halt` no longer counts as a start.
Noting the screen at each check-in was weighed, and not built: an instance with no screen would then remove that of the others whenever PostgreSQL restarted.

**What it cost.** One entry in the send log at each start, for a shop that has ever had a screen.

**Tested by** `a_restore_under_a_running_service_brings_back_no_screen` and `a_restore_under_a_running_service_takes_no_screen_away`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).

**What is left.** A restore may come before an unscreened instance has written anything since a screened one started. It then credits deposits until that one checks in. A first draft of the test seemed to meet this.
