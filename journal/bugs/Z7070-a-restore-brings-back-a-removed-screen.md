# Z7070: A restore brings back a screen that was removed, and nothing is credited or paid

> 2027-01-10, `6b8a55a2`. Rank 2. **Fixed.**

**Found by** a model, as tester, in changes that came after that commit.

**How it showed.** A screen was removed. PostgreSQL was then restored under the running service, from a backup of when it was there. Every deposit and withdrawal waited until a restart. In reverse, after a restore from before a screen, an instance that had yet to restart let everything past it.

**The cause.** Whether the last start had a screen was only in the books, which go back.

**The fix.** It is a mark, so the send log brings it back. While a log is awaited, a process that has ever seen a screen credits no deposit at once. `lantern merchant halt` no longer counts as a start.
Noting the screen at each check-in was weighed, and not built: an instance with no screen would then remove that of the others whenever PostgreSQL restarted.

**What it cost.** One entry in the send log at each start, for a shop that has ever had a screen.

**Tested by** `a_restore_under_a_running_service_brings_back_no_screen` and `a_restore_under_a_running_service_takes_no_screen_away`, in [`deposit_states.rs`](../../crates/merchant/tests/service/deposit_states.rs).

## An instance that had not seen the screen

A restore could come before an unscreened instance had written anything since a screened one started. It then credited deposits until that one checked in, even one that the screen had refused.

The start that adds a screen now awaits every other instance, and so judges and signs nothing until each has checked in, and has seen it. That is needed only on PostgreSQL with logs in files: a table brings the mark back before any write.
To have the watch of the books notice the screen would miss an instance that is paused. To credit no deposit while any log is awaited would stop every unscreened shop at each failover that loses a machine.

**What it cost.** There, an instance that is stopped must be started or retired when a screen is added, as after a restart of PostgreSQL.
`a_new_screen_judges_nothing_until_every_instance_has_seen_it`, in the same file, failed without the fix.
