# One rule for pauses

> 2027-01-10, `7632d766`. **Holds.**

## The problem

With no anchor, a resumed snapshot of memory looks like a pause. [Z7000](../bugs/Z7000-two-snapshots-clear-each-other.md)'s fix made the paused vouch for nothing, and stopped the scenario `freeze`. [Z7091](../bugs/Z7091-two-pauses-beside-f-dark.md)'s let them resume once all *in touch* had answered.
That bred [Z7482](../bugs/Z7482-our-own-pause-counts-as-a-peers-silence.md), and then [Z7600](../bugs/Z7600-two-paused-that-restart-wait-for-the-dark.md), [Z7602](../bugs/Z7602-a-restart-forgets-the-witness.md) and [Z7604](../bugs/Z7604-a-clock-step-voids-a-word.md). They had three causes.

- It listed whom to wait for. So whatever lost the list excused a witness.
- The pause was in the log, and the list in memory.
- It was a clause of the count for whole stores, and held only for voters.

## The rule

From a pause on, a process signs nothing and vouches for nothing. That ends once a quorum has answered afresh, and either enough of those are sure, or **every peer has answered that its log does not call dark.** It is in [`lives/pauses.rs`](../../crates/safety/src/lives/pauses.rs).

| Choice | Why |
|---|---|
| It lists whom *not* to wait for | Losing the list can only make it wait |
| A peer becomes dark by 10 s of silence while a quorum answers | One count replaces the special cases for being cut off, for our own pause, and for a start |
| The log holds each change | Z7600's second form is a pause in a restart that has heard no quorum yet. A list that is logged with the pause would be empty there |
| Nobody becomes dark during a pause | A snapshot would else outwait its witness |
| At the founding all are dark | `freeze` pauses three of five after 5 s, beside two that never ran |
| A start on an operator's word counts all as dark, until it votes | A true word must work beside a peer that has only just died |
| The end of a pause admits nobody | A restart or a doubt still needs its own count. The rule only stops the pause from hiding its stage |

The list of those in touch, its copy in the safety crate, the set of those heard meanwhile, and the clause in `has_denials` are deleted.

## What we did not take

None of these was built.

| Option | Why not |
|---|---|
| Count every peer as heard at each start, as the finder proposed | It ends Z7602, but a pause in the first 10 s then waits for the dark, and that is `freeze` |
| Wait for every peer, always | The same, at any time |
| Count silence in an outage too | [Z7603](../bugs/Z7603-an-outage-keeps-a-dead-peer-awaited.md) |
| A new kind of record | 0.3.0 could not open the store. The field that holds the pause has only 64 bits. So it uses `Overdue`, which 0.2.0 and 0.3.0 pass over, with a top bit that store 6 never set |

## What it costs

A record of 17 bytes at each change, and two for each peer at the founding. An answer from a peer takes three operations on small sets, where it took one. That was not timed, and no payment waits for it.

A log's word can be stale. A peer that was dark at a stop, or before a spell on 0.3.0, is dark at the next start until it answers. So is every peer at the first start of a store that 0.3.0 never opened. A store that comes from 0.3.0 calls nobody dark for its first 10 s.

`freeze` was played with a debug build on an overloaded machine, so its limits of speed were missed, and say nothing. Payments resumed in a second, and every promise held. That was also so with a pause of 10 s, which all three noticed.

[The model](../../crates/model/src/snapshots.rs) checks the count among four to seven, and that each way of losing the witness breaks it. It has no time, so [the simulator](../../crates/sim/tests/traps/silences.rs) checks who becomes dark.
