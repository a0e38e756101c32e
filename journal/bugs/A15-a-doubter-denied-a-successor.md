# A15: Money was spent twice, since a peer that doubted its disk was believed

> 2027-01-09, `619b9194`. Rank 1. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`, on seven real validators with two liars. A standby took over and voted. One of its reporters rebooted on an old disk, and the row was restored.
That peer, one that never knew, and the liars all denied the takeover. The old process voted for a rival, and `lantern verify` called both receipts final.

## The cause

Four questions each had their own rule for whose answer counts. The one about successors had none, and its answer did not say whether its sender doubted.

## The fix

[One module](../decisions/whose-answer-counts.md) makes every count. After a break, a validator also asks for its peers' tenures, which come with their phases. A doubter counts only if every peer has answered, and none shows a successor.
Only the validator that asks needs the fix.

Two cures were turned down. If a doubter simply refuses, a reboot of all never ends once some have anchors. And to count doubters once all have *replied* still spends twice, since `f` objections look like lies.

## The cost

An anchored start or roll call waits while too few peers have whole logs and any is dark. No payment could be made then anyway, but the doubters may now need `lantern trust`.

## Tests

`a_doubter_that_has_forgotten_a_successor_is_not_believed` in `traps/denials.rs`, in all three forms, with the planted `a-doubter-denies-a-successor`. In the model, `denials.rs` and its flaw `CountsDoubters`.
