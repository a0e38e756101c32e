# Z762: Two forgotten disks beside an older build hide an enrolment

> 2027-01-08, `fd5e0d41`. **Open.**

## How it showed

In the model, once it had older builds. Of six, one lies and one has not upgraded. A peer acknowledges an enrolment and loses its disk. Its recovery counts the older peer's refusal, so only one honest peer keeps its new tenure.
That one's disk then goes back, and it rejoins without hearing of it. The enrolment ends only now, and still counts the lapsed answer. Three peers would then report to an older key file.

## Why it is open

A recovery with no anchor must count refusals, or a lost disk would stop payments halfway through an upgrade. And to the enrolling process, a silent older peer looks dark.
An enrolment could wait for an answer from every peer, but one dark validator could then keep out all that enrol.

## Tests

`no_two_forgotten_disks_beside_an_older_build_hide_an_enrolment`, in the model's `takeovers.rs`, is expected to fail. It has not been played in the simulator.
