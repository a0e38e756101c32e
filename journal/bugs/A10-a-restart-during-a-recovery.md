# A10: A restart during a peer's recovery deadlocked both

> 2027-01-09, `619b9194`. Rank 1. **Fixed, up to a limit.**

Since [Z3602](Z3602-five-validators.md), a recovery among `3f + 2` waits beside `f` dark by itself, which is [K10](K10-lost-disk-beside-f-silent.md). A restart or a break adds nothing to that wait. The rest of this page is from before.

## How it showed

A model found it, as a tester of `619b9194`. Of five validators one is dark, one recovers, and a third is killed and started. Payments stop until the dark one returns. With anchors, a restart of the third's database is enough.

## The cause

A restart needed the feeds of `n − f − 1` others, and one that recovers gives none. The recovery needs `2f + 1` voters.

## The fix

With no anchor, a restart needs `2f` feeds. It has forgotten nothing, so with itself that makes the `2f + 1` that a recovery needs too. Among `3f + 1` nothing changes.
To let a restart give a fenced report was turned down: it signs no page of its feed until it joins, so the report could not be tied to one disk.

The cost: among `3f + 2` or `3f + 3`, up to two fewer peers have had the chance to expose a disk that went back with its witness, before it votes. Their later answers still count.

## What is open

Among `3f + 3`, an anchored restart or roll call now needs only `2f + 1` consents, for the reason in the check below.

Among `3f + 2` the wait stays with an anchor, since another history looks the same to the third. Its standby took over, and told only the dark one, the one that then lost its disk, and a liar. Those four certified a payment, and the row was restored.
If the third votes, it, the liar, the fifth and the recovered one can certify a rival. That is [A15](A15-a-doubter-denied-a-successor.md) with a lost disk in place of the old one.

A cure needs evidence from elsewhere that nobody took over. One could keep the row's version in the witness, or believe clocks that show too short a silence for a takeover. Neither was tried: the first falls to a snapshot of the database's memory, and the second to a machine whose clocks stop with it.

## A check of that argument

A model that did not write it read it against the code. **It holds among `3f + 2`, and not among `3f + 3`.**

Among five, the other history is allowed: one liar, one lost disk, a restored row and slow messages. The third gets the same answers in both. After a short break, as in the test, it also needs both of the third's clocks to have stood still through a takeover.
So it proves the wait only for a validator that believes neither its clocks nor its witness about that.

Among `3f + 3`, a standby must tell `2f + 2` peers. The dark, the liars and one lost disk are only `2f + 1`, so an honest peer that answers would show the successor. The code no longer waits there. `no_fewer_consents_will_do`, in the model, has the double vote that `2f` consents would allow.

## Tests

In `traps/circles.rs`: `a_restart_during_a_recovery_beside_f_dark_needs_nobody`, and `nor_does_an_anchored_restart_or_a_break_among_3f_plus_3`, each with a planted bug. `a_break_during_a_recovery_beside_f_dark_needs_nobody` is expected to fail.

A model that [checked the proof](../runs/checking-the-proofs.md) left this open, since the proof needs a validator that believes neither its clocks nor its witness about a short break, which is our choice.
