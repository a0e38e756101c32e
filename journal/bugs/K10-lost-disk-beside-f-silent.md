# K10: A lost disk beside `f` silent validators stops the network

> 2027-01-02, `c5ff2a6`. **A limit, by the proof below.**

## The proof, for a second reader

**The claim.** Among `3f + 1` or `3f + 2`, no safe design lets a validator that has lost its store vote again while `f` others are silent.

**Among `3f + 1`.** A, B and C are honest, and L may lie. At other sizes B, C and L are `f` validators each.

1. A certifies T with B and L, and no message about it reaches C. A loses its store. B's messages are slow, and L acts as if it had seen nothing.
2. A loses its store. B is dark, L is honest, and nobody has seen T.

A and C see the same in both. If they and L certify a payment in T's slot in 2, they do in 1.

**Among `3f + 2`,** this needs the premise that a key may run twice, as when a standby takes over from a process that is only cut off. Of five, L lies, and a quorum is four.
A's standby starts on an empty store, and hears B, C and L, while D is slow. B's standby hears the first A, D and L, while C is slow. Each sees only a lost store beside one dark peer, and so do those who answer it. Say that both are admitted.
Then A's standby, the first B, C and L certify T, while the first A, B's standby, D and L certify U. No honest process is in both. That is `three_reports_of_5` in the model, and [Z3602](Z3602-five-validators.md) in the simulator.

*Its store* here is every place to which a validator writes a vote before that leaves. An earlier reader objected that an anchor could hold the locks. That would make the anchor a second half of the store, and the proof then holds for the loss of both.
So a design can make this fault rarer, but cannot survive it. Ours leaves the number of copies to the operator, who can mirror the volume. Its anchor holds one hash, and not 150,000 locks a second.

`a_lost_disk_beside_f_silent_validators_waits_until_one_of_them_returns`, in `traps/amnesia.rs`, checks the wait. Among `3f + 3` nobody waits.

A second reader, which is a model, [accepted this proof](../runs/checking-the-proofs-again.md#accepted).

## Before that

The rest of this page is from before lineups.

**Since [recovery lost its timers](../decisions/recovery-without-timers.md), on 2027-01-08.** A recovery needs `2f + 1` reports, and not `n − f`, so the argument below holds only at `n = 3f + 1`. An anchored validator needs no report after a reboot. What is left is [a limit](../../docs/security.md#old-and-lost-disks) only with no anchor, and its tests check that the validator waits, and then votes once a peer returns or its operator speaks. The rest of this page is from before.

## How it showed

In outside testing, five of seven validators were up, and one had been wiped. It never recovered, and nothing was confirmed. Since [V1](V1-old-disk.md) was mended, a reboot does the same until its operator speaks.

## The cause

With `n = 3f + 1`, the validator hears `2f` others. Those may be `f` liars, and `f` honest ones that never saw its forgotten vote. The `f` silent ones may be honest and slow, and have voted with it and the liars: that is a quorum.
It cannot tell that from `f` dark validators and no forgotten vote. So any rule that lets it vote in the second case lets money be spent twice in the first.

## The fix

None. The right answer comes first. [The runbook](../../docs/operating.md#the-disk-is-lost-or-damaged) now says to bring another validator back, and never to run `lantern init`. A damaged blob no longer brings this about ([V7](V7-damaged-blob.md)).

## What it cost

A validator that recovers, or doubts its disk, counts among the `f`.

## Tests

Expected to fail: `a_lost_disk_beside_f_silent_validators_recovers`, `a_reboot_beside_f_silent_validators_needs_no_operator`.

## The independent attack

The argument holds for `n = 3f + 1`, by reading. The validator, the `f` liars and the `f` silent ones make the quorum of `2f + 1`, and nobody honest who answers saw the vote.

A model that [checked the proof](../runs/checking-the-proofs.md) opened this again, since the proof holds only with no anchor, and an anchor could hold the locks.
