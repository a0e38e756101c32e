# Z590: A starved validator sets the network's rate

> 2027-01-08, `55e50b09`. **Fixed.** It has not been run again at full size.

## How it showed

In [run 9](../runs/small-batches-at-full-size.md#every-run), with 33 dark. Other tenants took 57% of an eight-core machine that held two honest validators. The network settled 93,000 of 150,000 a second, which broke P5.

## The cause

Every quorum needed both of them. Vouches should spare a validator that is behind most of its verifying, but one used them for only 888 of 10,271 batches.

We guessed that its vouches waited in a full socket. Its metrics say otherwise: gateways held 10 of their 48 MB. **It was never far enough behind.** A vouch comes 100 to 200 ms after its batch, and helps only
if no thread has begun on that. Its messages waited a mean of 95 ms for a thread. Gateways allow 300 ms of queueing in all, and the rest went on verifying with a seventh of a core for each thread, and on waiting for the rules.
So they shrank their windows until it could check nearly everything itself.

## The fix

A gateway now counts up to one vouch's round trip as the network's delay. `a_needed_validator_may_stay_far_enough_behind_to_be_vouched_for`, in [`vouching.rs`](../../crates/gateway-rules/tests/gateway/vouching.rs), fails without that.
A busy validator also [waits for some vouches by plan](../decisions/vouching-by-plan.md), which has the runs. One that cannot keep up even with vouches still sets the rate.
