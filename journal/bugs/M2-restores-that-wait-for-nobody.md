# M2: Two kinds of PostgreSQL restore wait for nobody

> 2027-01-02, `1fad841`. **Partly fixed.**

## How it showed
A restore that emptied the tables with `DELETE` had a cancelled payout sent. An instance that was newer than the backup was not awaited, and its slot was signed twice.

## The cause
Only a change of lineage, or a lost run, made an instance check in. It did so only between sends, and only its own row spoke for it.

## The fix
Each write first checks that the books have as many writes as this process has seen, and all of its log (`books/recall.rs`). If not, it checks in, and has every other instance awaited. A run that was read before a check-in is not sent after it. The lineage includes the transaction that wrote a row which never changes. Each log names the other instances, so those that a backup lacks are awaited.

Two cases are left, each with an instance that is stopped or paused:

- It was first started after the backup, and no other ran beside it. Neither the books nor any other log says that it exists.
- A snapshot of the database's memory is reverted, and no running instance had seen the writes that are lost. That looks just like a crash of the one that made them. To wait for it would be to give up taking over from a dead instance.

## What it cost
Two more small queries in each write.

## Tests
In `crates/merchant/tests/service/restores.rs`: `a_cancellation_holds_through_a_restore_that_keeps_the_lineage`, `a_cancellation_holds_when_another_instance_starts_first` and `an_instance_that_the_backup_lacks_is_waited_for`.

## The independent attack
The page said "Fixed", though it named two cases that were left. They now have a row in the README, and the first has a test that is expected to fail: `an_instance_that_no_other_ever_saw_is_waited_for`, in `two_logs.rs`.

`restores_that_interrupt_check_ins_lose_nothing` restores twice in quick succession under two instances, and passed on both databases. By reading, the second case also covers an instance that is paused within its check-in while memory is reverted.
