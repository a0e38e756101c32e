# Outlasting an attack on checkpoints

> 2027-01-10, `6a4aedd`. **Holds.**

Liars can stop checkpoints until operators shun them ([small proofs](small-proofs.md)). Payments need none, so the question is how long a validator can do without. We thought that eight minutes at 150,000 a second, by the default budget.
A larger disk was not enough. The budget changed only at a restart, a restart replayed the whole log, and beside `f` dark validators payments stop for as long as one restart takes.

## What was built

| Change | What it gains by itself |
|---|---|
| A reload applies the budget | A full validator votes again with no restart |
| `/status`, metrics and two alerts say how long disk and memory last | An operator has the time left. It is not on the wire, where it would tell attackers too |
| A [private snapshot](../../crates/validator-rules/src/disk/private.rs) | A restart replays one checkpoint's worth of log, and not all of it |
| Installing begins to read the log at the private snapshot, if the checkpoint holds that | A validator that missed the first checkpoint after an attack does not read hours of log, signing nothing. Not timed |
| The feed's [tables](../../crates/validator-rules/src/replica/feed/tables.rs) grow and shrink in parts, and old segments are checked beside a start | No step takes time in proportion to the attack. Found by reading, and not timed |
| A checkpoint is due, and is asked for, after 23 hours | An audit is of the last day. The genesis has no date, so it counts from the first entry |

The private snapshot adds no record. Before it is written, the validator logs again just what it would for a checkpoint. The file `private` names a state, a place in the log, and blobs that copy the feed's list. A hash of the checkpoint and of its last record binds it to one log.
The first is made once a checkpoint is four turns overdue, and then one for each checkpoint's worth of log. It is the failed candidate if there is one, and otherwise a build that any cut displaces.

It takes a third state of disk. By arithmetic that would cost the least default budget 70 s, and make liars' own wasted turns outlast it nine times as often. So one is begun only while eight states' room is left, which at 40 million accounts takes a budget of about 25 GiB.
For the same reason, the locks that it logs again may be an eighth of the log at most.

## Measured

`lantern-lab solo`, with one real validator of 100 and a million wallets, on four cores of a machine that was overloaded three to five times. The build was patched to send no signature on a state, and `checkpoint_bytes` was 128 or 32 MiB, with turns of 9 s.

| Transfers/s | Batches/s | Seconds | Log | Memory at the end |
|---|---|---|---|---|
| 4,000 | 250 | 130 | 245 MB | 415 MiB |
| 40,000 | 400 | 150 | 1,666 MB | 716 MiB |
| 40,000 | 410 | 240 | 2,795 MB, with its states | 824 MiB |

The first two fit 226 bytes a transfer and 4,470 a batch. Batches repeat their senders' open transfers, so that is more than the 160 bytes of one. At 150,000 and 480 batches a second it comes to 130 GB an hour. An earlier run at that rate had 150, which the guide uses.
**So the least default budget lasts five minutes, and not eight.** It was chosen for 160 bytes a transfer. By arithmetic, 33 liars' own turns would outlast it about weekly at that load.
Memory rose by 35 bytes a transfer, most of which must be the cache of settled slots. That has a cap, which no run reached, so these runs say nothing of a day. For that, the first private snapshot was padded with a day's 41 million entries, and loaded by a real process.

| Store | Until loaded, with the snapshot | Without |
|---|---|---|
| 1.5 GB of log, 5.5 million transfers | 1.2, 1.5, 1.9 s | 7.4, 7.5, 7.7 s |
| The list of a day, in 2.0 GB of blobs | 29, 32, 41 s, and 5.8 GiB more memory | By arithmetic, five hours |

Most of the first row's second is the 512 MiB of recent log that any start reads for receipts. **So a restart misses the aim of 30 s after about half a day,** on this machine. One thread reads, hashes and indexes the list, and more could.
No run lasted an hour, none had 150,000 a second or 40 million accounts, and none measured what private snapshots cost payments.

## What lost

- **Spilling the log to a vault.** It is only a larger disk, since memory ends the attack within a day or two. Salvage would trust the vault, and every honest validator would need one that works.
- **Reading the log backwards, until every transfer beyond a new checkpoint is found.** We had planned that. But a transfer can be in several entries, and the search may stop at the last. A peer that skips to there would pass a barrier without it, which breaks P8. Comparing two states has no such gap.
- **Skipping past a parked entry.** It seemed sound, since that is logged again. But `a_validator_that_a_checkpoint_did_not_free_gets_another` then lost its premise, and the gain is slight.
- **Dropping the private snapshot when room is short.** It buys 70 s, and makes the slowest restart come just when an operator is likeliest to need one.
- **Saving listings with the feed's list.** Entries from before the snapshot are listed by id after a restart, as those beyond 16 MiB always are.

## Small budgets

A real network now refuses under 16 GiB, or under two of the genesis's states and four and a half checkpoints' log. That closes K12, and the votes of Z12.
The room in bytes is deleted: a module, an input, the count of refused entries, and pruning by the log's thread. It weighed each entry, for budgets whose margin one burst could pass.
The voting reserve beyond a small budget stays, for test networks. [Two earlier tries](../bugs/Z12-leeway-beyond-the-budget.md#what-is-left) to keep it inside failed the simulator's cramped worlds, and we did not try a third.

## What is left

A lost disk, a new seat and a restored backup still take all of the log, as do the commands that read a stopped store. Damage that a start does find drops the snapshot first.
A start no longer reads the log before the snapshot, so damage there shows only when a peer asks for it.

## Tests

The simulator loads a disk both ways at every start from a private snapshot, and compares the ledger, locks, feed, floors, life, rosters and running hash. `--spoiled` storms make many. `traps/outlasting.rs` plays a hundred turns, with restarts and lost disks, and has four planted bugs.
It stops checkpoints by losing messages, and not by a liar's stock. `validator/budget.rs` has the reload and the restart on real processes.
