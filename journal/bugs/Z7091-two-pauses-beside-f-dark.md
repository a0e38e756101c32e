# Z7091: With no anchors, two pauses beside `f` dark validators stop payments

> 2027-01-10, `f922fd59`. Rank 2. **Partly fixed.** It is the price of the fix of [Z7000](Z7000-two-snapshots-clear-each-other.md), and breaks B7, R1 and N3.

**Found by** a model, as that fix's second reader, on real processes.

## How it shows

Of seven validators with no anchors, two are down. Two others get SIGSTOP for 12 s. Both then stay `joining`, and a payment fails after 60 s, though five honest validators are in reach. One `lantern trust` ends it in 10 s. With one paused, or before that fix, it pays at once.

## The cause

A paused process may be a snapshot, so it vouches for nothing. `has_denials` needs `2f` peers that do, or else all. With `p` paused and `d ≥ 1` silent, that fails once `p + d ≥ f + 2`. So among 100, two pauses beside 33 silent are enough. Four documents had said "over `f` paused".

A load of the store, or any other work that took over 8 s, used to count as a pause too: [Z7400](Z7400-own-work-counts-as-a-pause.md).

## The fix

It stopped the scenario `freeze` for good: three of five are paused for 8 s, beside two that never started.

A paused voter now also resumes once **every peer that it was in touch with before the pause** has answered, at whatever stage, if those make a quorum with it. Z7000's witness was in touch, so those snapshots still wait. A dark validator was not.

| Choice | Why |
|---|---|
| In touch means heard within 10 s of the last time that a quorum was | Counted back from the pause, a process that was cut off would be in touch with nobody. And the last of several staggered pauses would lack a quorum |
| 10 s, and not only while a link is open | A backup that takes snapshots of several machines stuns each for a moment, and their links drop |
| Nothing that is heard after a pause counts until peers have cleared it | A second pause would else drop the witness |
| It outlives a load of the store, and not a restart | No format changes. One that restarts meanwhile waits for the others to resume |

That bred four bugs, and [one rule for pauses](../decisions/one-rule-for-pauses.md) has replaced it. The log now says which peers are dark, and all others must answer.

## What it gives up

Over `f` snapshots and liars together can clear each other, if every signer that remembers was silent to one snapshot for 10 s before it was taken, and is silent again once it is resumed.
No design that resumes after plain pauses beside dark validators can do better. To all in reach, those are the same messages and clocks, as in [V1a's proof](V1a-a-witness-vouches-for-an-old-disk.md). Anchors avoid it.

## What is left

A silent peer that is not yet dark still stops payments as above. It died during the pause, or a quorum has answered for under 10 s since: see [Z7603](Z7603-an-outage-keeps-a-dead-peer-awaited.md). So does a liar that answers all but surveys. One that dies as the pause begins looks exactly like Z7000's witness, and a second receipt is worse. `/ready` says what it waits for, and names `lantern trust`.

## Tests

In [`traps/pauses.rs`](../../crates/sim/tests/traps/pauses.rs): `any_number_that_were_paused_beside_f_long_dark_resume`, and `a_second_pause_or_being_cut_off_drops_no_witness`. The planted bugs are `a-snapshot-waits-for-no-witness` and `a-peer-darkens-in-a-pause`.
`two_that_were_paused_beside_f_dark_resume` shows what is left, and is expected to fail. [The model](../../crates/model/src/snapshots.rs) has the rule, and shows what it gives up as `DarkWitness`.
