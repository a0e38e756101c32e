# K10: A lost disk beside `f` silent validators stops the network

> 2027-01-02, `c5ff2a6`. **Open.**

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
