# Z321: A false report of a dropped rival blocks a thaw

> 2027-01-08, `bab063bd`. **Fixed as found. Open for an owner who signs more that it cannot afford.**

## How it showed

An owner signs a payment of 30, and a rival that it cannot afford. A liar reports both to a validator that has lost its disk, and says that it has dropped a third. That validator then votes for no base. With `f` others silent, the account stays frozen. No money is lost.

## The cause

A dropped rival could be for anything up to the heaviest that was kept, so [the reach](../../crates/protocol/src/reach.rs) counted all that the row could pay. A credit helps only once the row can afford the heaviest, and a base above it.

## The fix

[A merge](../../crates/safety/src/state/locks/lock.rs) keeps a slot's two heaviest payments, where it kept the first and the heaviest. So a dropped one is no larger than the *lighter* of the two. Beside 30 and an unaffordable rival, the claim now means "something up to 30", which costs nothing.
That holds for any number of affordable rivals, and takes no more memory, and no new bytes.

## What is left

The claim still blocks a thaw if the owner has signed:

- two payments for one slot, and can afford neither;
- rivals for one slot, and a later payment that it can afford after none of them, since a dropped rival may be lighter;
- two openings of one lane, and cannot afford one, since of openings the lightest must be kept.

**No rule with bounded memory removes all of this.** Say that a lock keeps at most `k` rivals. An owner signs very many rivals for slot 0, and very many for slot 1, each affordable after some of the first. One run is certified, and withheld.
Its honest voters lose their disks in turn, and liars show each all the rivals. None can tell which run is certified, so for some choice of it, all `k` that a voter keeps in slot 1 are others. Slot 0 then settles, and none of the `k` is both affordable and as heavy as the certified one.
The next to recover may hear of that payment only from this voter, as `k` rivals and a claim. It must leave room for more than any affordable one that it was shown, or the receipt overdraws. A liar can send the same bytes if the owner signed only those `k`.
So a design can only raise `k`. That leaves out succinct proofs of having seen a signature.

| Option | Why not |
|---|---|
| Keep eight, and disbelieve a claim beside fewer | It raises `k`, and lets a liar make a recovery hold four times as much for each reserve. |
| Discard unaffordable rivals when adopting | An honest peer's kept rivals can become unaffordable later, as above. So a claim beside them must still be believed. |
| Believe a claim only from `f + 1` peers | A recovery may hear from just one honest voter. |

## What it cost

A validator that recovers on a whole disk, or doubts with no room for a third rival, may now drop the payment that it voted for itself, for two heavier rivals, as it already could an opening. It votes for nothing in that slot, and flags reads, as before.

## Tests

In [`tests.rs`](../../crates/safety/src/lanes/tests.rs), `a_false_report_of_a_dropped_rival_does_not_block_a_thaw` is now a plain test. `a_false_report_beside_two_unfunded_rivals_does_not_block_a_thaw` is expected to fail, and first shows that its lie equals an honest report.
The model of lanes finds the bug under the old reach, and an overdraft under the old merge with the new reach.

## The independent attack

[The merge held](../incidents/attacking-spells-merges-and-dates.md). A model that wrote none of the argument checked it, by reading.

**It is proved that some such case remains, for a lock that keeps `k` signed transfers.** One step was missing: to leave more room is not yet to refuse every base. Let each rival for slot 1 spend just what its own rival for slot 0 leaves. The hidden one may then empty the row, and no base is safe.
That is now a stated limit. **The three cases above are not shown to be needed.** A lock of three would pass the open test, and the argument says nothing of openings. They stay a known issue.
