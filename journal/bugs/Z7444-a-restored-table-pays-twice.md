# Z7444: With the log in a table, `merchant halt` and a resume open no lane, and a withdrawal is paid twice

> 2027-01-10, `fad04b55`. Rank 1. **Fixed.**

**Found by** a model, as tester. 0.3.0 has it too. It is [Z1080](Z1080-resume-after-halt-opens-no-lane.md), for a table.

**How it showed.** A hostile gateway kept a signed run of six withdrawals. The table, the books and the disk went back to a snapshot. The operator halted, started, resumed, and repeated the requests in another order, as the guide says. The gateway then sent what it had kept, and a payee that was owed 5000 got 10000.

**The cause.** The command is how an operator tells of a restore that the service cannot see. Only a start with its log in files asked whether it had been run.

**The fix.** The command counts as a loss unless a witness shows that there was none, and a table has no witness. So the command notes the loss itself, in the row that halts. It then outlasts a further restore of the books, and reaches every instance.

**What else was weighed.**

- *Judge at the next start, as with files.* The books' note of the command is in no log, and an instance that came back with its memory never starts.
- *Spare an emergency stop, if the table's server has run all along.* A snapshot of that server's memory keeps its start time and its files, and the command is the only remedy there is. A wrong guess pays twice.
- *An option, `--restored`.* An operator who follows the guide of 0.3.0 would not give it.

**What it cost.** With a table, the command costs a reserve at the resume even if nothing was restored, and [a gap in statements](Z7443-a-restored-table-changes-a-statement.md). `POST /v1/treasury/halt` costs neither.

**Not looked into.** A promoted table that has lost rows together with the books halts, but notes no loss unless the command is run. The guide asks for a synchronous replica.

**Tested by** `resuming_opens_a_lane_if_a_table_was_halted_by_command`, in [`table.rs`](../../crates/merchant/tests/service/table.rs).
