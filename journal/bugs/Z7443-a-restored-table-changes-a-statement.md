# Z7443: After a restore of the table and `merchant halt`, an ended statement changes, with status 200

> 2027-01-10, `fad04b55`. Rank 1. **Fixed.**

**Found by** a model, as a tester of the fix of [Z7071](Z7071-a-snapshot-changes-an-ended-statement.md). 0.3.0 has it too.

**How it showed.** The table, the books and the disk went back, and the operator ran the command. A period that had closed at 310.00 then closed at 10.00.

**The cause and the fix** are those of [Z7444](Z7444-a-restored-table-pays-twice.md). The command also keeps a gap, from when the books were last whole. It asks no gateway for the time, so that gap is [open](Z7448-a-slow-clock-empties-the-gap.md) until the service runs.

**What it cost.** With a table, a period that begins or ends during a stop in which the command was run is refused for good. `dated=made` still gives it.

**Tested by** `a_restored_table_changes_no_period_that_has_ended`, in [`table.rs`](../../crates/merchant/tests/service/table.rs).
