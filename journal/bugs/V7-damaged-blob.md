# V7: A damaged blob makes a validator delete its intact log

> 2027-01-02, `c5ff2a6`. **Fixed.**

## How it showed

One validator's blobs were overwritten while another was down. It wiped its store, could not recover, and had not voted 90 s later.

## The cause

A lost blob was treated as any other damage, though peers have the blobs and nobody has the log's votes.

## The fix

Before it loads, it [fetches](../../crates/node/src/refetch.rs) the missing blobs, or a later checkpoint if its peers have moved on, and replays the same log on that. It prefers one that over `f` peers hold, asks all peers at once, and chooses again every 30 s.

The small files `base` and `label` each have a spare, from which a start restores them. A stale spare would name an earlier checkpoint than the log was written on, and could reopen a settled slot. So the spare is kept as `base.draft`,
where every build writes the next `base`. Any replacement destroys it, even one by `8fbde3f`, and the store needs no new version.

## What it cost

If no peer ever has that checkpoint or a later one, it stays `loading` until its operator moves the store aside. It dials its peers itself, with no relay. Each checkpoint has two more syncs, for the spare.
It still recovers if a file and its spare are both damaged, if no start of this build has made the spare yet, or if the damage is in `log/`, its watermark included.

## Tests

`a_damaged_blob_does_not_cost_a_validator_its_votes`, with the same checkpoint and with a later one. It failed before the fix. So did `a_damaged_base_does_not_cost_a_validator_its_votes`.
`a_lost_label_or_base_after_a_checkpoint_does_not_cost_a_validator_its_votes` has real processes too. The store's tests harm each byte of each copy, and cut the power at each step of a replacement.

## The independent attack

A peer that showed an earlier checkpoint, or none, was counted as holding ours. So one laggard and one liar made ours look safe to choose, for ever, when the only honest holder had moved on. Now only those who show a checkpoint count for it.
`a_liar_and_a_laggard_do_not_hide_the_only_checkpoint_that_can_be_had` failed before that. It tests the choice alone: false and stalled blobs were checked only by reading.

A second reviewing model played a real liar, which shows a true checkpoint and then sends false blobs, says `Busy` for ever, or says nothing. The validator kept its log and voted each time:
`a_liar_neither_spoils_nor_holds_up_the_blobs_that_replace_damaged_ones`. That fails if a blob leaves the queue when it is asked for.

A third read the spares against power cuts and against `8fbde3f`, and found no harm. A cut before the rename leaves a spare that is newer than `base`, which is what the rename would have left.
An old build that is killed as it wipes a store leaves a spare, but then either the whole log, or one that is damaged or empty, and so recovers.

A fourth [ran it with real processes](../runs/upgrading-from-8fbde3f.md#damage-on-the-way), on stores that `8fbde3f` wrote: damaged blobs together with a damaged `base`, `label` or spares, kills as it started, and a second validator down or damaged. It kept its log in all 20 rounds.
A `base` that is sound, but older than its log, was not noticed ([Z7](Z7-a-base-older-than-its-log.md)).
