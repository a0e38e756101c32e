# Whose answer counts

> 2027-01-09, `619b9194`. **Holds.**

## The problem

A validator votes again once enough peers have *not* shown it something: a lock, a bond, an enrolment, a copy or a successor. Each question had grown its own rule about peers that may have forgotten, and each gap was a double spend
([A15](../bugs/A15-a-doubter-denied-a-successor.md), [V1b](../bugs/V1b-eighteen-old-disks.md), [Z1100](../bugs/Z1100-a-replaced-peer-denied-a-successor.md)).

## The decision

`evidence.rs` lists the questions, and makes every count. A peer that doubts its disk, or whose successor is known, counts only if every peer has answered at one moment. One that recovers never counts, but its answer helps to make up "every".

The validator that asks decides, from a message that `619b9194` already sends. So the wire and the store are unchanged.

## What we turned down

These were judged by argument. The model has the first as a flaw.

| Option | Why not |
|---|---|
| Let a few peers be missing | Each one lowers by one the number of old disks that are survived: 17 of 100, where 33 are possible. |
| A doubter refuses the question | An anchored restart waits for doubters, which wait for its report. |
| Take every start with an anchor as "may have been replaced" | A power cut of an anchored network beside one dark validator would never end. |
| Ask for the phase in one message, and for consent in another | The two can come from different disks. |

## The cost

With no anchors, a mass reboot beside one dark validator waits for operators, at any size.

A successor is now noticed twice: by the fence that peers logged, and by the tenure that they show. So four older planted bugs needed one more edit to show.
