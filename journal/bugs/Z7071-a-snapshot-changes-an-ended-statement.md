# Z7071: After a snapshot of the shop's machine, an ended statement changes, with status 200

> 2027-01-10, `6b8a55a2`. Rank 1. **Partly fixed.**

**Found by** a model, as tester.

**How it showed.** The books and their send log came back from a snapshot. The operator ran `lantern merchant halt`, started, and resumed. A period that had closed at 310.00 then closed at 10.00. With no key, it was wrong even before the resume.

**The cause.** [Z5811](Z5811-an-ended-statement-after-a-loss.md)'s fix took a resume as the operator's word that nothing was lost. But resuming is also the only way on after a true restore. A shop with no key noted no doubt at all.

**The fix.** If a start finds that its log is a copy, or doubts it after `lantern merchant halt`, the gap is kept for good, with a key or without.

**What it cost.** A period that begins or ends while such a shop was down is refused for good, even if it was only moved, or halted and rebooted. `dated=made` still gives it. A snapshot that is restored in place, with a reboot and no `halt`, still looks like a mere reboot.

**Tested by** `a_snapshot_changes_no_period_that_has_ended`, in [`machines.rs`](../../crates/merchant/tests/service/machines.rs).
 The last test there is for what is left, and is expected to fail.

**Later.** A table had the same bug ([Z7443](Z7443-a-restored-table-changes-a-statement.md)), and a slow clock shortened the gap ([Z7448](Z7448-a-slow-clock-empties-the-gap.md)).
For what is left we weighed keeping the gap of every reboot, and built nothing. A payment that came while the machine was off looks just like one that a snapshot lost, so a shop that is off each night would be refused its daily statements for good.
