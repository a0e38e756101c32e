# Z302: A restored row lets a displaced process vote again

> 2027-01-08, `bab063bd`. **Fixed.**

## How it showed

In the simulator, in [a review](../incidents/attacking-doubts-and-anchors.md). The guide said that the database alone may safely go back. A validator is paused. Its standby claims the row, recovers, votes for a payment, and dies.
The row is restored to what it was before the claim, as a failover to a replica that lags would do. The old process wakes, finds its own head there, and votes for the rival. No disk or memory ever went back.

## The cause

After a takeover, the displaced process is an old copy, though nobody restored it. Only the row knew that.

## The fix

Peers log who asked for each fence. After a break in its hold on the row, a process votes only once `n − f − 1` of them know of no later fence in its name. `safety/src/takeover.rs` has the argument.

| Question | Chosen | Not chosen, by argument alone |
|---|---|---|
| What is a break? | The row's `xmin` or the server's start time is not what the last answer had. Or the silence was long enough for a takeover, which covers a snapshot of the server's memory. | One database session, which a claim ends. A pooler hides sessions, and to end one needs a privilege. |
| What do peers keep? | The fence, unsigned. A false refusal counts only as silence. The question uses a field that was zero, so `8cf3c353` answers it, and always consents. | A signed position, which needs a new message. |
| What does a break cost? | One round trip. Rounds do not count meanwhile. | To load the store again, which is less code. Every restart of the database would then cost a load. |

Three things were not in the first design.

- **A fence must not outlive a break.** A displaced process that cannot reach its anchor may be exposed by a peer, and take a fence, while its standby goes on voting. With the row restored, a recovery at that fence would miss those votes. A load already took an old fence again, by the check on slow clocks, but with no quarantine. So the first test of this rule missed its planted bug.
- A peer answers at once during its own roll call. Otherwise validators that all had a break would wait for each other.
- The refusal hid the signed position with which one peer exposes a running process. That question now asks for no refusal.

## What is left

[Z400](Z400-a-restored-row-and-a-whole-copy.md). [Z401](Z401-a-reporter-forgets-a-successor.md) has since been fixed. And no break shows if the server's memory is taken back while both of the validator's clocks stand still. That is a snapshot of both machines.

## Tests

`a_restored_row_does_not_let_a_displaced_process_vote_again` in `traps/anchors.rs`, all of `traps/takeovers.rs`, `model/tests/takeovers.rs`, the seeds with `--takeovers`, and six planted bugs.
With real processes, `a_row_that_is_restored_after_a_takeover_gives_no_second_receipt` and the test after it.

## The independent attack

[A reading](../incidents/attacking-spells-merges-and-dates.md) found no second vote. Of what is left, only Z400's exact clone is proved to be beyond any design.
