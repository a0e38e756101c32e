# M2: Two kinds of PostgreSQL restore wait for nobody

> 2027-01-02, `5f70f71`. **Fixed.**

## How it showed
A restore that emptied the tables with `DELETE` had a cancelled payout sent. An instance that was newer than the backup was not awaited, and its slot was signed twice.

A first fix, `1fad841`, left two cases, each with an instance that is stopped or paused. In one, no other instance had ever seen it. In the other, a snapshot of the database's memory was reverted, and no other had seen the lost writes.

## The cause
Only a change of lineage, or a lost run, made an instance check in. And an instance trusted books that it had not been watching.

## The fix
Each write first checks that the books have as many writes as this process has seen, and all of its log (`books/recall.rs`). If not, it checks in, and has every other instance awaited. The lineage includes the transaction that wrote a row which never changes.

Each instance also watches the count of writes, five times a second (`books/absences.rs`). One that starts, or has not seen the count for two seconds, awaits every other. It need not for one whose log is on its own machine, is vouched for by [its witness](Z50-snapshot-of-the-whole-machine.md), and is all in the books. Nor need it for one that it had already [seen to be down](Z102-the-survivor-needs-the-operator.md).

Whoever checks in notes every instance in its own log, and a new instance notes itself in the logs at hand. It acknowledges nothing until an older log has that note, or all older instances are retired. A noted instance that the books have never had is awaited.

This rests on two things. A retired instance never runs again. And a snapshot of memory is not both taken and reverted within four seconds, by the other instance's clocks. Within one look, a revert is exactly like a crash before the write, so only giving up every takeover could close that.

## What it cost
If one instance goes down, and within about four seconds the other restarts or stalls for two, nothing is signed until the first is back or retired. A takeover by a running instance still needs nobody. Each start makes the others check in, so they answer `catching_up` until a quorum has been read.
Each instance has one more connection, and five small queries a second.

## Tests
For the first fix, in `crates/merchant/tests/service/restores.rs`: `a_cancellation_holds_through_a_restore_that_keeps_the_lineage`, `a_cancellation_holds_when_another_instance_starts_first` and `an_instance_that_the_backup_lacks_is_waited_for`.

For the rest: `an_instance_that_no_other_ever_saw_is_waited_for`, in `two_logs.rs`, and in `machines.rs` `a_new_instance_records_nothing…`, `an_instance_that_starts_waits…` and `an_instance_that_was_cut_off_waits_for_what_a_revert_may_have_lost`. Each failed with the rule taken out, the last by never coming to wait. `what_was_acknowledged_holds_at_the_end_of_any_story_of_two_machines` tells random stories with the logs apart.

## The independent attack
That of the first fix found the two cases. `restores_that_interrupt_check_ins_lose_nothing` passed on both databases.

That of the second found [Z101](Z101-a-pause-inside-a-write.md) and [Z102](Z102-the-survivor-needs-the-operator.md). A retired instance that returns beside the one that retired it is awaited again. One that returns alone, to a backup from before its successor, cannot know of that successor.

The service's tests were also run on PostgreSQL while their process was stopped for 2.6 s in every 6.6. One older test hung, and is [replaced](../replaced-tests.md). The three tests of Z102 wait for four seconds without a stall, which that run never gave them. No other failed.
