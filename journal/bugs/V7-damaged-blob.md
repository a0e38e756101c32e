# V7: A damaged blob makes a validator delete its intact log

> 2027-01-02, `c5ff2a6`. **Partly fixed.**

## How it showed

One validator's blobs were overwritten while another was down. It wiped its store, could not recover, and had not voted 90 s later.

## The cause

A lost blob was treated as any other damage, though peers have the blobs and nobody has the log's votes.

## The fix

Before it loads, it [fetches](../../crates/node/src/refetch.rs) the missing blobs, or a later checkpoint if its peers have moved on, and replays the same log on that. It prefers one that over `f` peers hold, asks all peers at once, and chooses again every 30 s.

## What it cost

If no peer ever has that checkpoint or a later one, it stays `loading` until its operator moves the store aside. It dials its peers itself, with no relay. Damage to the small `base` file still costs the log, since that says where replay begins.

## Tests

`a_damaged_blob_does_not_cost_a_validator_its_votes`, with the same checkpoint and with a later one. It failed before the fix. Expected to fail: `a_damaged_base_does_not_cost_a_validator_its_votes`.

## The independent attack

A peer that showed an earlier checkpoint, or none, was counted as holding ours. So one laggard and one liar made ours look safe to choose, for ever, when the only honest holder had moved on. Now only those who show a checkpoint count for it.
`a_liar_and_a_laggard_do_not_hide_the_only_checkpoint_that_can_be_had` failed before that. It tests the choice alone: false and stalled blobs were checked only by reading. A damaged `base` or `label` still counts as a lost disk: without `base`, nothing shows that a peer's checkpoint is no earlier than ours.

A second reviewer played a real liar, which shows a true checkpoint and then sends false blobs, says `Busy` for ever, or says nothing. The validator kept its log and voted each time:
`a_liar_neither_spoils_nor_holds_up_the_blobs_that_replace_damaged_ones`. That fails if a blob leaves the queue when it is asked for.

**A damaged `base` is still open,** and no fix was built. A second copy would mend it, but an older build would replace `base` and leave that copy behind. A stale copy names an earlier checkpoint than the log was written on,
which could reopen a settled slot, where today's recovery is always safe. So the copy needs a new version of the store, which older builds refuse.
