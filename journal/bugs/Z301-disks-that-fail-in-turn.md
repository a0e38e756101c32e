# Z301: Disks that fail in turn count against a doubt as if they had failed at once

> 2027-01-08, `bab063bd`. **Fixed.**

## How it showed

In the simulator, in [a review](../incidents/attacking-doubts-and-anchors.md). The documents said that seven validators survive two old or lost disks *at once*. Validators 0, 1, 2 and two liars certify a payment, and withhold it.

1. Validator 0 reboots on an old disk, and doubts. It cannot reach validator 1, so it waits.
2. Validator 2 loses its disk, and tells 0 so. It is cut off from 0, recovers, and gets the lock back from 1.
3. Validator 1 reboots on an old disk, and reports to 0 in doubt, with no lock.

Validator 0 now misses nobody, joins, and votes for a rival. At no time had more than two forgotten.

## The cause

An excuse, or a report in doubt, stood until its peer answered again, and a doubt has no time limit. So the bound was on the disks that fail in the course of one doubt. That is also what the model checked: its budget was a total.
By the same steps, 18 of 100 could fail two at a time. That was not run.

## The fix

A double collect, in `words.rs`. A validator that does not vote has a *spell*: a random number, which is new at each start and whenever it stops voting. A position would not do, since one backup can be restored twice.
A doubter learns a peer's spell before it asks, and asks for it again with each poll of the clocks. So each excuse or report in doubt has a span in which its peer surely did not vote, measured by counting answers. Only answers whose spans share a point count together.
There is no new timer or constant. A report from a voter needs no spell, so one reboot among voters sends nothing new. A reboot of all waits for one more poll, and polls are 500 ms apart.

The bound is now on disks that have failed at once, where each counts until its validator votes again.

| Choice | Why |
|---|---|
| Spans, and not a second round that begins again at any change | A liar that changes its spell would then void everyone's answers. Now it voids only its own. |
| Such a liar is *missing* | It can be that by silence already. Two peers whose spells keep changing look just like two honest ones that pass a lock to and fro, so no safe rule counts both. |
| The question is a `Blob` with a reserved name | A validator does not know which version a peer speaks, least of all through a relay, and `8cf3c353` cannot decode a new kind. It refuses the blob, and is missing until it votes, which it does by its own rule. |
| A spell outlasts a new fence, and the loading of a checkpoint | Otherwise frequent checkpoints could keep voiding a doubter's reports, as in [Z201](Z201-each-install-begins-the-doubt-again.md). |

A resumed snapshot of memory brings a spell back. Without an anchor, such a machine already counts among the `f`.

## Tests

The model now lets disks fail without end, and bounds those that have failed at once. With the old rule it finds this bug. It also breaks if spells repeat, if a spell is learnt only after the answer, or if answers are confirmed for different moments.

In `traps/doubts.rs`, `a_doubter_does_not_excuse_a_peer_for_a_loss_that_it_has_since_recovered_from` is now a plain test. The two after it lose the same disk again, and hide a spell. The planted bugs are `words-hold-for-good` and `spells-repeat`.

With reboots and lanes, 2,700 seeds passed with anchors and 2,700 without. Four real processes were rebooted together, twice for each mix of builds, on a busy machine.
The first payment took 14.1 s with none on `8cf3c353`, 17.1 s with one, 18.6 s with two and 17.2 s with three.
