# Z401: A peer that loses its disk forgets a successor

> 2027-01-08, `f2658f26`. **Open.**

## How it showed

In the model of [Z302](Z302-a-restored-row-and-a-displaced-process.md)'s fix. A roll call hears from `f + 1` of a standby's reporters. If `f` lie, and the other has lost its disk since, all consent.

## Why it is open

A peer that recovers logs the signed position of each voter that reports to it. Among four, that must include the standby, so nothing is forgotten. Among seven, it can recover without.

It cannot take other peers' word for a fence, since a liar could then shut any validator out. It could take a fence that the standby had signed, which needs new messages. Or it could withhold its consent until it has heard from that validator, but then a reboot beside `f` dark could wait for ever. This is not shown to be impossible.

To believe a fence that `f + 1` reporters name does not work either. Among `3f + 1`, the two recoveries may share only `f + 2` reporters, and so two honest ones.
So the signed fence must ride in the request for a report, and come back in every report. Sent beside them, it could be lost while the report counts. If it also said whether its signer is anchored, it would serve [Z402](Z402-a-key-file-from-before-enrolment.md).

## Tests

`a_reporter_that_recovers_without_the_successor_still_knows_of_it`, in `traps/takeovers.rs`, is expected to fail. The model checks both sides of the bound.
