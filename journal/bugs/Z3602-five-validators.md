# Z3602: Among five validators, a twin and a later lost disk spent twice

> 2027-01-10, `806db036`. Rank 1. **Fixed.**

## How it showed

The model of lineups found it. The simulator then showed it on the unchanged rules of `806db036`.

Of five, L lies. A twin of A recovers from B, D and L, certifies a payment with them, and is ended. B then loses its disk, and recovers from the first A, C and L. Those four certify a rival.
The first A reaches C and L throughout, and B at the end, and none of them shows it the twin.

## The cause

A recovery needed `2f + 1` reports at every size. Those share an honest validator with any quorum, but not with another recovery: among five, two sets of three can share only the liar.

## The fix

It needs `r = ⌊(n + f) / 2⌋ + 1`, in `evidence.rs`. Any two such sets share `f + 1`. That is at least `n − f − 1`, so the rule of [Z1300](Z1300-two-doubters-of-six-wait.md), on who may keep a tenure beyond the voters, is deleted.

A twin whose original reaches no peer that knows of it can still vote beside that original, at any size. That is [U2](U2-a-twin-goes-unnoticed.md), which only lineups close.

## What it cost

Nothing among 4, 7 or 100. Among `3f + 2`, a lost disk or an unanchored reboot beside `f` dark now waits ([K10](K10-lost-disk-beside-f-silent.md)). Among `3f + 3`, one fewer may forget at once beside a dark one.

No rule that allows twins does better among five. Each of the two recoveries above sees only what a lost disk sees beside one dark peer, so a rule that ends that wait ends both. That is argued, and not model-checked.

## Tests

`among_five_a_twin_and_a_later_lost_disk_spend_nothing_twice` in `traps/spares.rs`, with the planted bug `2f-plus-1-reports-at-every-size`. [Six older tests changed](../replaced-tests.md).
