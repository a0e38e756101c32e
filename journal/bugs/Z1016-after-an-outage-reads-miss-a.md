# Z1016: After an outage, reads miss a certified opening of an owner who signed only once, and nobody finishes it in time

> 2027-01-09, `619b9194`. Rank 2. **Fixed.**

## How it showed

A model found it, as a tester of `619b9194`. All four validators voted for an opening, whose owner crashed just as an outage began. Once payments worked again, reads missed it for about as long as the outage had lasted: 59 s after 70 s. So they did a certified payment whose rival all had refused.

## The cause

Such a lock may never settle, so reads wait only for its first try, and later tries back off to ten minutes. Both ran on the clock, whether or not a quorum could answer.

## The fix

The first try is timed by [a clock](../../crates/validator-rules/src/replica/finishing_time.rs) that runs only while collectors get a quorum's votes, for or against. Until it is over, tries do not back off, and reads wait.

Gateways' certificates do not count, since validators may be apart while payments flow. Lists of the undecided first waited too, and two tests failed. A list shows what it passes over, so it keeps its second by the plain clock.

## What it cost

In an outage a newly frozen account is handed over twice a second, within the cap for frozen ones. Reads that concern it wait until a quorum votes, as they do for any other lock.

## Tests

`sim/tests/traps/lanes/outages.rs`.
