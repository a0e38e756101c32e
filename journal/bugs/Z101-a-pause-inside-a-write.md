# Z101: An instance that is paused inside a write commits it unchecked

> 2027-01-02, `dc35bdc`. **Fixed.**

## How it showed
An instance lost sight of PostgreSQL in the middle of signing. When it went on, it committed and sent the payout, and only then awaited the other instance. A snapshot of the database's memory holds open transactions too, so the other could have cancelled that payout in between, before a revert.

## The cause
The rule of [M2](M2-restores-that-wait-for-nobody.md) was applied only when a write began. And no look can be late enough, since the pause may begin when the commit is on its way.

## The fix
The rule is applied again just before the commit. The write is undone if the instance has been away, and some other instance would have to be awaited.

And on PostgreSQL, signing takes two commits (`books/plans.rs`). The first stores a *plan*: which payouts get which slots. The second signs exactly that.
- If the first comes back from a snapshot, nothing is signed yet. Its instance awaits the others, and a cancellation or a transfer from their logs voids the plan.
- If the second comes back, whoever went on without it has seen the plan. It cancelled none of those payouts, and could sign only the same bytes for those slots.

During a halt, each instance gives up its own plan. A retired instance's counts for nothing. A halt that is made between the two commits does not stop a second one that a snapshot brings back: that signature is older than the halt.

## What it cost
With instances on several machines, a request that spans a stall of two seconds gets `catching_up`. The second look costs nothing unless the instance has been away.
On PostgreSQL, each run of up to 4,096 payouts takes one more commit, and each cancellation one more query. For a lone payout, the statements about plans were four, and took the server 0.5 ms, beside that second write's own.
A payout in another instance's plan gets `catching_up` when it is cancelled. If that instance dies between its two commits and the treasury is halted, this lasts until it is back or retired.

## Tests
In `crates/merchant/tests/service/machines.rs`, `a_signature_that_was_made_before_a_pause_waits_too` failed with the second look taken out.
`a_cancellation_holds_against_a_commit_that_a_snapshot_brings_back` and `a_payout_that_another_instance_may_be_signing_is_not_cancelled` freeze each commit in turn, let the other instance cancel without it, and then put it back. They copy tables, and revert no real machine.
Both failed before the plan, and [replace](../replaced-tests.md) the test that showed the window. `a_plan_is_carried_out_by_the_next_instance_or_given_up_in_a_halt` covers a death between the two.

## The independent attack
That of the second look froze the connection at the commit itself, which showed the window. The same pause could also spoil an absence ([Z107](Z107-an-absence-across-a-pause.md)).
That of the plan had three instances plan one sweep in turn, and then halted, cancelled and restored. The sweep was sent once, but its cancellation was lost ([Z116](Z116-a-cancelled-sweep-is-sent.md)). Retirement was only read.
The bug was found by the attack on [M2](M2-restores-that-wait-for-nobody.md) and [Z50](Z50-snapshot-of-the-whole-machine.md).
