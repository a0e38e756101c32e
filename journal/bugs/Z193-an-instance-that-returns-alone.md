# Z193: A merchant instance that returns alone does not take over

> 2027-01-02, `cee337b`. **Fixed** on 2027-01-08, by [a send log in a shared table](../decisions/a-shared-send-log.md), with which the tests below pass. Its test is now `an_instance_that_returns_alone_takes_over`. The rest of this page is about a log in files, where it is open, as [U40](U40-a-reboot-halts-the-treasury.md).

## How it showed

It is what [M2](M2-restores-that-wait-for-nobody.md)'s fix costs, after [Z102](Z102-the-survivor-needs-the-operator.md) narrowed it. D70 promises that one of two instances takes over from the other in about 5 s, and a running one does.
But one that starts, or was paused for two seconds, waits for the other unless it had already seen that one to be down. Meanwhile it signs nothing, and answers most requests with `catching_up`. The list of promises marks that as W25.

## The cause

While this instance was not watching, the other may have cancelled a payout, and the database may then have been reverted. Books that were reverted look just like books to which the other never wrote, and only its send log differs.
So a rule that takes over without that log can send a payout that was called cancelled.

## The fix

None. Start the other instance, or [retire it](../../docs/exchanges.md#when-the-database-goes-back-in-time).

## What it cost

Nothing beyond M2's.

## Tests

In `crates/merchant/tests/service/machines.rs`, `an_instance_that_returns_alone_is_expected_not_to_take_over` passes only while the instance waits. It needs PostgreSQL, on which `scripts/test-postgres` runs it.
`an_instance_that_starts_waits_for_what_a_revert_may_have_lost` plays the revert.

## The independent attack

There is no fix to attack. An independent model read the argument, and found it sound. It needs a database that can go back with no sign of a restart, as from a snapshot of its memory, and the two instances' logs to be the only other record.
