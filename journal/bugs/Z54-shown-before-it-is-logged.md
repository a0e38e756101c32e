# Z54: A write can be shown although its entry was never logged

> 2027-01-02, `de1c05d`. **Fixed.**

## How it showed
An instance committed a cancellation, and crashed before its entry, so its caller got no answer. A second instance showed the payout as `cancelled`. The database was restored before the first had started again, and the payout was sent. A payment was lost in the same way, once validators had pruned it.

## The cause
An entry was logged after its commit, and only by the instance that made it. The books keep a copy for its next start, but a restore takes that away.

## The fix
Only an instance's last write can be missing from its log, and the books have that entry, now with receipts too. Each write puts the other instances' last entries in its own log, in the same sync. Before records, events or a dashboard page are shown, or a webhook is sent, the service looks for a last entry that its log lacks, and makes a write if there is one (`books/witnessing.rs`). That includes an entry of its own which the disk refused.

Logging before the commit was rejected, since it would bring back writes that never happened.

The look follows the read, so a crash and a restore could both fall between the two. A read is therefore made again if the lineage has changed since it began, or if the instance [lost sight of the database](M2-restores-that-wait-for-nobody.md) meanwhile.

## What it cost
One more query for each read and each write, and on PostgreSQL a second for a read. Beside a busy instance, a read may wait for a write, which all waiting readers share. A log may grow twice as fast, and each batch of receipts is written to the database twice. An instance whose log's disk refuses an entry shows no records.

With one instance on SQLite, a read took 1.8 ms, against 1.5 to 1.8 without the fix. The worst case is two on PostgreSQL, where each read at one follows a write at the other. A read then took 7 to 9 ms in place of 2, with half as much processor time again, and twice the log. [The runs](../runs/the-merchant-service-again.md#what-z54-costs) were on a loaded machine.

## Tests
In `crates/merchant/tests/service/two_logs.rs`: `what_one_instance_has_shown…`, `a_running_instance_logs_the_last_write…` and `a_payment_that_one_instance_has_shown…` each failed before the fix, on SQLite. `an_old_entry_that_is_logged_again…` guards against a fault that the fix could have brought, and fails with its guard taken out.

## The independent attack
Two routes were missed, and both are mended. Each test failed with its mend taken out.

- A restore between the read and the look had a cancellation shown that no log held: `a_write_that_is_restored_away_just_after_it_was_read_is_not_shown`, in `machines.rs`. That needs PostgreSQL, since SQLite is restored with the service stopped.
- A halt was left out of the entries that were logged for another instance, and `/v1/treasury` made no look. So a halt that was shown could be lost, unless a heartbeat came first: `a_halt_that_one_instance_has_shown…`.
