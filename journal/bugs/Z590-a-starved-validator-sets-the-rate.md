# Z590: A starved validator sets the network's rate

> 2027-01-08, `55e50b09`. **Fixed on one machine.** That is not shown at full size.

## How it showed

In [run 9](../runs/small-batches-at-full-size.md#every-run), with 33 dark. Other tenants took 57% of an eight-core machine that held two honest validators. The network settled 93,000 of 150,000 a second, which broke P5.

## The cause

Every quorum needed both of them. Vouches should spare a validator that is behind most of its verifying, but one used them for only 888 of 10,271 batches.

We guessed that its vouches waited in a full socket. Its metrics say otherwise: gateways held 10 of their 48 MB. **It was never far enough behind.** A vouch comes 100 to 200 ms after its batch, and helps only
if no thread has begun on that. Its messages waited a mean of 95 ms for a thread. Gateways allow 300 ms of queueing in all, and the rest went on verifying with a seventh of a core for each thread, and on waiting for the rules.
So they shrank their windows until it could check nearly everything itself.

## The fix

Gateways now tell their slowest validators that they [may wait for every vouch](../decisions/vouching-by-plan.md). `the_slowest_validator_may_wait_for_every_vouch`, in [`vouching.rs`](../../crates/gateway-rules/tests/gateway/vouching.rs), checks that.
One that cannot keep up even with vouches still sets the rate.

## At full size

In [nine later runs](../runs/a-machine-for-each-validator.md), each honest validator had a machine, and none was starved as badly. One lost 26% of its time, and the network carried 150,000 a second with a p99 of 402 ms.
**At 400,000 the slowest validator still set the tail, and used vouches for under a fifth of the batches that it voted on.** We did not find why.
