# Z7071: After a snapshot of the shop's machine, an ended statement changes, with status 200

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.**

**Found by** a model, as tester.

**How it showed.** The books and their send log came back from a snapshot. The operator ran `lantern merchant halt`, started, and resumed. A period that had closed at 310.00 then closed at 10.00. With no key, it was wrong even before the resume.

**The cause.** [Z5811](Z5811-an-ended-statement-after-a-loss.md)'s fix took a resume as the operator's word that nothing was lost. But resuming is also the only way on after a true restore. A shop with no key noted no doubt at all.

**The fix.** If a start finds that its log is a copy, or doubts it after `lantern merchant halt`, the gap is kept for good, with a key or without.

**What it cost.** A period that begins or ends while such a shop was down is refused for good, even if it was only moved, or halted and rebooted. `dated=made` still gives it.

**Tested by** `a_snapshot_changes_no_period_that_has_ended`, in [`machines.rs`](../../crates/merchant/tests/service/machines.rs).

**Later.** A table had the same bug ([Z7443](Z7443-a-restored-table-changes-a-statement.md)), and a slow clock shortened the gap ([Z7448](Z7448-a-slow-clock-empties-the-gap.md)).

## A snapshot that passes for a reboot

That was left at first. To keep the gap of every reboot would refuse its daily statements for good to a shop that is off each night.

Now every reboot that is in doubt leaves a gap, and a further mark *lifts* it if no line can have been recorded there (`books/reboots.rs`). That takes three things:

- Nothing waited that becomes a line with no new transfer: a deposit that waits or is held, a signed payout, a write-off, or with a key a discovered payout.
- The first quorum read shows no slot that the books lacked.
- Nobody else has paid the account by the first comparison that proves the books whole.

Until that is known, such a period gets `catching_up`. What may yet be lifted is noted only in the books, so a further restore leaves the gap for good.
To record a late payment under its receipt's date was weighed. It changes the line's time, and its period if the first recording lagged. To judge payments by their receipts' dates would trust a gateway, which can have one dated anew.

**What it cost.** With its log in files, a shop that was paid while it rebooted is refused, for good, a period that begins or ends in that time. `disk_never_goes_back`, a table, or PostgreSQL on another machine avoids that, and `dated=made` still gives it. Each comparison reads one more row.

**Tests,** in the same file: the two that begin `a_snapshot_that_passes_for_a_reboot`, which failed without the fix, and `a_shop_that_was_off_and_unpaid_gives_a_period_that_ended_meanwhile`.
A model that read the code feared that a lying gateway could make a gap last for years. It cannot, and `no_gateway_makes_a_gap_last_for_years` now says so.
