# Z4308: A witness vouches for an old log that has grown elsewhere

> 2027-01-10, `66bc7c88`. Rank 2. **Fixed.**

## How it showed

[A third reader](../runs/attacking-lineups.md)'s random walk found it, in the simulator. It takes one liar, and no anchor.

1. A certifies T with B and the liar, and is stopped.
2. An earlier snapshot of its volume starts on another machine. It doubts, claims nothing, and logs a few records.
3. That volume is attached to the first machine, which has not rebooted.
4. If the two logs are of one length, the witness vouches for it. A votes in its old life, and certifies U with C and the liar.

C must hold no later position of A's. A copy of the files would show as one, so only a snapshot of the volume will do.

## The cause

The witness holds only an incarnation and an index, and a doubter keeps its incarnation until it claims a life. [Z4302](Z4302-a-witness-follows-a-lost-store.md) is the same weakness on one machine.

## The fix

The log now says that it has been elsewhere. A start that doubts logs first that the witness has *lapsed* as its life's keeper, and the claim of a row means the same. No witness vouches for such a log until it is admitted to a new life.
The witness's file is unchanged, so an upgrade costs no doubt. The planted bugs are `a-doubt-is-not-logged` and `a-claim-leaves-the-witness-keeper`.

Two other cures were weighed, and not built. A random tag for each start is also in a snapshot from that start. A running hash in every log costs a hash for each record, and a new form of the witness's file.

## Version 1

Its logs have no keeper, so the trace worked there until [version 1 is deleted](../decisions/deleting-version-1.md). No witness now vouches for a store that last ran in it.

## Tests

`a_witness_vouches_for_no_log_that_grew_elsewhere` and `nor_for_one_that_grew_by_claims_of_a_row`, in [`traps/third_reading.rs`](../../crates/sim/tests/traps/third_reading.rs). `nor_does_it_after_a_switch` plays it on a network that began in version 1.
The walk in [`traps/histories.rs`](../../crates/sim/tests/traps/histories.rs) no longer reboots to avoid it.
