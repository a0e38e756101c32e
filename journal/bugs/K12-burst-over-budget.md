# K12: A store went 31% over its budget

> 2027-01-02, `848d9f4`. **Fixed.**

## How it showed

Outside testing saw 5.5 MB in a store with a budget of 4 MiB, once, while its syncs were stalled. We did not reproduce that run. Three deliveries of 4,000 transfers take a store over a budget of 1 MiB every time.

## The cause

The pruner looks at the disk after records have been written, and relies on margins of 1/8 for old log and 1/32 for the rest. A burst can be larger: one record is up to 1.3 MB, and all that waited for a stalled sync is written at once.
So can the answers to fetches that were under way when the disk filled.

## The fix

- What waits for a sync counts towards the budget before it is written, so a stalled disk hides nothing.
- Each look sets a ceiling, and near it the rules are told their room in bytes before each message. They refuse a delivered or fetched entry that does not fit, and any vote once the room is gone.
  A refused entry counts as if it had been logged, so the validator asks for a checkpoint, or goes beyond its budget if the others need it, just as before.
- If much has come since the last look, the log's thread prunes old records before it writes.

**What is left.** A vote is not weighed beforehand, so one batch and its locks can pass the margin of a budget of under about 40 MiB. A batch may be 1.3 MB, so a budget of 1 MiB must either be exceeded or never vote on it.
For budgets between those **we tried refusing by size,** in two ways, with real processes and a budget of 2 MiB. Without that, a batch of 8,000 took a store from 0.96 MB to 2.24.

1. If the refusal does not count as full, no checkpoint comes. The batch still had no vote after 20 s, when we stopped.
2. If it does, a checkpoint came, and the vote after 6 s, within the budget. But whether a batch will be logged shows only as it is checked. So a stranger with no money, sending one batch twice a second, had 10 of 20 honest votes refused, and 19 with a budget of 1 MiB. Without the rule, none was.

Both are worse than the bug. What is left to try is to check a batch before it is weighed, and only then lock it, which splits the safety core's vote in two.
A validator that the others need also [goes beyond its budget](K8-full-validator-waits.md) on purpose.

## An argument that a part is a limit

A vote may leave only once each new lock is durable, and a lock holds its signed transfer, so that others can finish it. That is 160 bytes, which the senders choose. A batch of 8,192 so needs 1.25 MiB.
So with a smaller budget, a validator either goes over it or never votes on that batch. This proves nothing for larger budgets, which stay an open bug.

## What it cost

A refused entry is fetched again. If no checkpoint comes, it counts for five turns. Nothing changes while 16 MiB of the budget are left, but for a counter.

## Tests

`a_burst_does_not_take_a_small_store_over_its_budget` and `a_burst_that_a_validator_short_of_room_has_fetched_does_not_stop_it_for_good` in `validator/budget.rs`, and `a_disk_that_hangs_does_not_hide…` in `validator/faults.rs`. Each failed without its fix.
`traps/room.rs` tests the refusal of votes, and an entry that is sent again. `old_records_go_before_a_burst_is_written…` tests the earlier pruning. Each of those fails with its rule taken out. Expected to fail: `a_vote_on_one_large_batch_does_not_take_a_tiny_store_over_its_budget`.

The outside check's seed 2, with its budget of 4 MiB, had shown a store 59% over for 8 s. Run again, it showed one sample 0.3% over, while that validator had gone beyond its budget on purpose.

## The independent attack

The first point was attacked by reading, and no harm was found. A second reviewing model found that a parked entry was weighed each time that it was sent, though it was in the log already.
So anyone could repeat it, and keep a validator with a small budget from voting. It now needs no room: `a_parked_entry_that_is_sent_again_needs_no_room` fails without that.
That held when the batch came again with other votes, after a restart, and after six checkpoints. A *receipt* for a transfer of a parked batch is still weighed, and refused if it does not fit. That is no worse than any new receipt of its size.
By reading, any other refused entry makes a validator full at most its own size too soon, and the log's thread cannot deadlock with the pruner.

**What is left.** A vote on one large batch can take a store over a budget of under about 40 MiB. No fix is possible for one that is smaller than the batch. For the others, two were tried, and were worse.

**What a user can do.** Use a budget of gigabytes, on a file system that is a seventh larger.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the largest batch and the least budget are both our choices, so a start could refuse such a budget, and larger ones have no proof.

## Closed by refusing small budgets

A real network now refuses a budget of under 16 GiB, where the margin is 480 MiB. So the room in bytes and the log thread's pruning, which served only smaller ones, are deleted: see [Outlasting](../decisions/outlasting.md#small-budgets).
A test network may still have any budget, and a burst can pass a tiny one. `a_real_network_refuses_a_budget_that_is_too_small…` tests the refusal.
