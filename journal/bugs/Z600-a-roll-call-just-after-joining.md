# Z600: A roll call just after joining ends in a panic

> 2027-01-08, `d6b11fbc`. **Fixed.**

## How it showed

In seed 4234 of the first draft of [tenures](../decisions/tenures.md), with anchors, reboots, lanes and takeovers. A validator had a break, and an answer to its roll call began a recovery.
A report from its restart was then adopted under the new fence, and an assertion stopped the process. No vote left.

## The fix

Rejoining now forgets its questions as soon as a roll call begins a recovery. It used to wait for the reload, which comes later in the next tick.

## Tests

Seed 4614555, with rosters, anchors and takeovers, in `seeds.rs`, and a planted bug.
