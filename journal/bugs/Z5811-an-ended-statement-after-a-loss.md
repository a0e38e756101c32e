# Z5811: After a loss, an ended statement lacks its lines, with status 200

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed,** but at first not for a snapshot of the whole machine ([Z7071](Z7071-a-snapshot-changes-an-ended-statement.md)).

**Found by** a model, as tester.

**How it showed.** The books were restored, and the send log was gone. A period's closing balance went from 310.00 to 10.00, and its lines came again in the next.

**The cause.** The network does not know when the shop recorded a line. Statements never asked whether there had been a loss.

**The fix.** The books note until when they hold all that any instance recorded. That note is in no log, so it goes back with them. A loss leaves a *gap* from there to when it was noticed, which the send log keeps.
A period that begins or ends in a gap gets `may_be_forgotten`. One that spans it is given, and adds up. After a mere reboot the gap ends when the operator resumes, unless the network has shown a forgotten transfer. It stays if the log is a copy, or `lantern merchant halt` was run.

**What it cost.** Such a period is refused for good, even if no line was lost. `dated=made` still gives it. Each comparison with a quorum takes two more statements, every 2 s.

**Its test** is `no_period_is_given_that_begins_or_ends_between_a_backup_and_a_loss`, in [`periods.rs`](../../crates/merchant/tests/service/periods.rs).
