# KN11: Liars' feeds can fill a log between two checkpoints, with no withholder

> 2027-01-10, `6b8a55a2`. Rank 2. **Open.**

**Found by** a model that read the journal and the code of 0.3.0, and ran nothing.

That stopped votes for 46 s of 420. A stranger's free first certificates may do it too: see [Small proofs](../decisions/small-proofs.md). A cap on what each may add between two checkpoints would bound it.

## How it shows

In the simulator, among four with real budgets, a liar's feed gave one validator three budgets' worth of entries. Each byte stood for 1,380, so it all came within a turn. That validator filled the room for catching up too, and its peers could not hold all that it had.
Votes stopped for all 300 s of the run, and no checkpoint came. So this is also a way to [Z10](Z10-no-room-to-catch-up.md), for a liar with a budget's worth of certificates.

## Three caps that failed

Each let one feed add only a validator's share of the room for catching up, of entries that at most `f` peers list. What more list is free, so recovery from an outage is not slowed. That code is not kept.

The second scene has no lying feed. One validator is down, and a stranger delivers 450 entries to an honest one, which is over twenty shares.

| The share is | The liar's feed: votes stopped | The honest holder: its peers had all 450 |
|---|---|---|
| Unlimited, as today | 300 s of 300 | After 0.4 s |
| For the time between two checkpoints | **Never** | **Not in 600 s,** at 93. No checkpoint came |
| For each turn | **Never** | **Not in 600 s,** at 442. No checkpoint came |
| Lifted for a peer that a cut depends on | 161 s of 300, with four checkpoints | After 20 s |

The first two end this bug, and let a stranger stop checkpoints and reads for minutes or for good, with far fewer certificates. An honest feed carries what every liar and stranger gave its owner, so no one cap fits both.
The third lets the liar back in, since the next proposer must ask everyone, and it still holds up reads. It was the only one that did better in the first scene and came through the second. To apply it only when short of room would spare reads, and was not tried. It would give no bound.

A validator that hears from no quorum [is capped](Z10-no-room-to-catch-up.md#a-share-for-each-that-is-cut-off). A stranger's free first certificates were not looked at.

## Tests

`a_liars_feed_cannot_fill_the_logs_between_two_checkpoints`, in [`filling.rs`](../../crates/sim/tests/stocks/filling.rs), is expected to fail.
