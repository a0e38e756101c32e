# Z7480: A resumed snapshot sends a vote that it held, after its seat has voted for a rival

> 2027-01-10, `6b8a55a2`. Rank 1. **Fixed.** It broke N5 and B4, and with one liar of four, B5.

**Found by** a model, as [the second reader of the speed work](../runs/second-reading-of-the-speed-work.md), on real processes: in 3 of 3 runs of `2e467ad2`, and 3 of 3 of 0.3.0.

## How it showed

There are no anchors. V is asked for a vote on A while its disk hangs, and its machine is snapshotted. The process is killed, and restarts with no reboot. The lock never reached the log, so the store is whole, and V votes for B in the same life.
12 s later the machine goes back to the snapshot. The sync ends, and the vote on A leaves on the open link, before any peer is asked. `lantern verify` accepts both receipts.

## The cause

A pause stopped new votes, and nothing looked again at those that waited for the log. The log's thread sent a listed gateway's without the rules. A stranger's left in the very step that noticed the pause.

## The fix

With no anchor, a pause now drops all that waited for the log to leave, in one place, `drop_what_is_held`. Jobs and reloads stay.

| What waited | Why it goes too |
|---|---|
| Every held reply and request: votes, barriers, reports, cuts, signatures on states, ballots | Each rests on records that the original may never have written. Messages may be lost anyway, and peers hang up on a paused process |
| A collector's votes on its own batches | A peer's vote would else put one in a certificate |
| Barriers that go with a push of the feed | They name a position that the original's log may have filled otherwise |

The log's thread reads both clocks once after each sync. If either has moved by over 1.5 s since a vote was decided, which is the least that any genesis calls a pause, it hands that vote back. The rules send it unless they have seen a pause since.
A snapshot from after that reading holds a durable lock, which the original has too.

The finder proposed that the log's thread drop such a vote. But then a disk whose every sync is slow would never vote, and two threads would judge what is a pause.

## What it cost

One reading of the clocks for each sync, and three words and two comparisons for each batch's vote. That was not timed. After a true pause, whoever waited for an answer asks again. After a sync of over 1.5 s, a vote waits for the rules' thread, as every one did in 0.3.0.

## What is left

A snapshot whose clocks show no pause is [V1a](V1a-a-witness-vouches-for-an-old-disk.md).

## Tests

In [`traps/pauses.rs`](../../crates/sim/tests/traps/pauses.rs): `a_vote_that_was_held_at_a_pause_never_leaves`, and `a_slow_sync_alone_loses_no_vote`. The planted bugs are `a-pause-keeps-what-is-held`, `the-logs-thread-sees-no-jump` and `a-late-vote-outlives-a-pause`.
The finder's script now gets no vote, as a listed gateway or as a stranger. The collector's votes and the pushed barriers were found by reading, and have no test of their own.
