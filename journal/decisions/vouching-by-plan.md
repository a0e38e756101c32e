# Vouching by plan

> 2027-01-08, `2d873483`. **Holds.**

## The problem
A checked transfer costs a validator about 8 µs, and a vouched one 2.1. Eight cores have 8 for each of a million. [Vouches](vouching.md) helped only a validator that was a round trip behind
`f + 1` others. When all are equally busy, none is. And gateways [did not let a slow one get that far behind](../bugs/Z590-a-starved-validator-sets-the-rate.md).

## Options
- **Each validator leaves two gateways in five to the others.** [That was built and removed](a-million-on-eight-cores.md). It needs no message. But it cannot know who is dark or near, and nothing ensures that `f + 1` honest validators check.
- **The gateway names the checkers, and the rest always wait.** That adds up to a round trip at any load. Not built.
- **The gateway names who may wait, and each of those decides.** Chosen. It names `f`, so `f + 1` honest validators always check. A sixth of those are the slowest. Its own region goes next, since that wait is hidden behind the furthest vote.
  A validator waits for a near gateway's vouch once its verifying threads are half busy, and for the furthest one's at nine tenths. A batch that waits is in no queue, so it holds up nothing.
