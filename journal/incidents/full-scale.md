# Getting to 100 validators at 150,000 a second

> 2027-01-01, `3b03cf3`. **Holds.** Some periods and thresholds have changed since. `crates/validator-rules/src/tuning.rs` has the present ones.

The figures are in [the first runs on many machines](../runs/first-runs-on-many-machines.md). This is what stood in the way, in the order that we
met it. Every stage passed its tests and its small benchmarks first, and none of these showed there.

## The rules' thread: 2.4 µs, most of it waiting for memory
With 40 million accounts, one lookup is three cache misses in a row. A scratch benchmark (1.5 million transfers, batches of
750, a busy machine, one run each) gave 1.08 µs to vote and 1.29 to settle.

| Change | Result |
|---|---|
| Touch a batch's accounts first, in short loops whose misses overlap | 0.45 and 0.61 µs |
| The same, 64 transfers at a time | 0.39 and 0.63, beside 0.44 and 0.64: no gain that we could show |
| Touch their locks too | 0.59 and 0.98, beside 0.62 and 1.04 on a busier day: within the noise |
| Hash the tree sixteen nodes at a time | decoding fell from 0.65 to 0.32 µs |
| Compile the verifier as one unit | 4.7 µs became 3.7, run side by side. A second comparison was too noisy to say |

We had expected to need our own hash table, with prefetch instructions and `unsafe`. Three loops over hashbrown did it.

## The first ten seconds: TCP, not us
Eight validators on the wide-area profile held 150,000 a second at a p99 of about 300 ms, but the run's p99 was 3.6 s. The
first second confirmed a tenth of what was due, and the backlog took eleven seconds to clear. We guessed at page faults in a
fresh machine. A second run on the same machines was as bad, and `ss` showed a second of each far link limited by its
receive window. A gateway now sends 2 MB of padding down each new link. The next run, at the 12,500 a second that one of
twelve gateways really carries, had a p99 of 422 ms in its first second. That run changed the rate too, so it does not
show how much the padding alone did.

## Saturation, and what fed it
On 50 six-core machines, 100,000 a second gave a p99 of 307 ms and 150,000 collapsed. A core there is a hyperthread, and a
transfer cost 12 µs to verify, where our test machine takes 5. Three things then made a slow moment worse:
- Gateways repeated hot senders' runs to save them a round trip. That added 30% to the signatures, and grew with the delay.
- Wallets resent through other gateways, and finishers resent everything that looked stuck.
- Busy peers looked silent, so validators signed and sent whole batches to each other as letters.

Validators now remember good signatures, repeats are held to about a tenth, batches go every 80 ms rather than 60, a
validator on duty passes over locks that were just tried, and batches go by letter only after four seconds. We also moved
to eight-core machines. We made these changes together, so we cannot say what each was worth.

Polls were most of a validator's packets: 1,600 a second, against 450 for the payments. Each feed is now polled every
800 ms at this size, and the polls are staggered, so some peer is still asked every 8 ms.

## Seven minutes in, the network stopped
With all validators up, a run held a p99 near 450 ms for 436 seconds, then confirmed nothing more. No money was at risk. It
was four mistakes in a row, all ours:

1. A turn to propose a cut lasted 10 s, and computing a state under load took 18 to 31. After a cut that failed, the next
   came while a quarter of the validators were still busy. They skipped it, and it succeeded without them.
2. A validator installed a checkpoint once its log was twice the size that makes one due. One missed checkpoint is enough
   for that. So all of them installed in the same ten seconds. A dozen more were already caught in a loop, each missing the
   next checkpoint while it installed the last.
3. Installing stops a validator's votes for half a minute. More than 33 stopped, so no batch got a quorum, and those that
   still voted piled up 385,000 locks each.
4. To rejoin, a validator fetched every lock of a quorum of peers, 4,096 at a time, and each page cost the peer a pass over
   all its locks. Forty validators asked at once. The peers did nothing else, their polls timed out, and nobody rejoined.

The simulator had run 100,000 seeds without this, because in it a job takes milliseconds and a handler no time at all.

What changed:
- A turn lasts 30 s, and a cut comes only at its start. Two understudies step in, a second apart, if the proposer is dark. A
  validator that is behind, or whose last state is still gathering signatures, does not propose.
- A validator installs for its disk's sake at four times the size, which leaves room to miss one checkpoint.
- **An ordinary start adopts no locks.** The starting design has it do so. But a validator with its own disk has its own
  locks. If the disk is old and a peer can tell, it recovers in full, with the fence. If no peer can tell, the design
  already counts it among the `f`. So adoption bought no promise, and it made the cost of rejoining grow with the outage
  that rejoining would end.

The same case then ran for 790 seconds, with thirteen checkpoints and a p99 of 344 ms.

We first thought of letting each validator wait three of its own build times after any cut. A liar could then show a cut to
half the committee, and leave the two halves out of step for good. A fixed grid has no such state.

## With 33 faulty, the worst machine sets the rate
With a third of the committee gone, every honest validator is in every quorum. Some of our rented machines lost 20 to 37% of
their time to other tenants, and they were not always the same ones. They could carry about 150,000 a second and no more,
so a backlog never cleared. With all validators up, the same machines went unnoticed.

We did not solve that. We placed the faulty validators on the 17 machines that had been worst, and report the runs both
ways. We took the first such run, with 33 lying, for proof that this was enough. It was not: some liars vote, and with 33
slow or dark, other machines turned bad and the target was missed again. An operator's lesson is the same: a committee has the capacity of its 67th fastest member only while nobody is away.

[Vouching](../decisions/vouching.md) came next, and is our answer to it.
