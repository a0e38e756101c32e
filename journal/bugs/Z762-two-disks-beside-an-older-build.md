# Z762: Two forgotten disks beside an older build hide an enrolment

> 2027-01-08, `fd5e0d41`. **Fixed.**

## How it showed

In the model, once it had older builds. Of six, one lies and one has not upgraded. A peer acknowledges an enrolment and loses its disk. Its recovery counts the older peer's refusal, so only one honest peer keeps its new tenure.
That one's disk then goes back, and it rejoins without hearing of it. The enrolment ends only now, and still counts the lapsed answer. Three peers would then report to an older key file.

## The fix

The enrolment relied on one peer to remember that another had lost its disk. Now it asks that peer itself. Answers count only if they all held at one moment: each peer answered before it, and was asked again afterwards.
From then on every recovery meets an honest holder, whatever older builds do. This needs no operator and no further peer. It costs one more round of questions, in a first start or while a fence ages.

We had thought that only waiting for every peer would do.

## Tests

`no_two_forgotten_disks_beside_an_older_build_hide_an_enrolment` in the model, and its twin in `traps/tenures.rs`, with a planted bug.
