# M2: Two kinds of PostgreSQL restore wait for nobody

> 2027-01-02, `1fad841`. **Fixed.**

## How it showed
A restore that emptied the tables with `DELETE` had a cancelled payout sent. An instance that was newer than the backup was not awaited, and its slot was signed twice.

## The cause
Only a change of lineage, or a lost run, made an instance check in. It did so only between sends, and only its own row spoke for it.

## The fix
Each write first checks that the books have as many writes as this process has seen, and all of its log (`books/recall.rs`). If not, it checks in, and has every other instance awaited. A run that was read before a check-in is not sent after it. The lineage includes the transaction that wrote a row which never changes. Each log names the other instances, so those that a backup lacks are awaited.

What is left is what no running instance can know: a stopped or paused instance that never ran beside another, or whose newer writes no other saw before a snapshot of the database's memory was reverted.

## What it cost
Two more small queries in each write.

## Tests
In `crates/merchant/tests/service/restores.rs`: `a_cancellation_holds_through_a_restore_that_keeps_the_lineage`, `a_cancellation_holds_when_another_instance_starts_first` and `an_instance_that_the_backup_lacks_is_waited_for`.
