# Z4308: A witness vouches for an old log that has grown elsewhere

> 2027-01-10, `66bc7c88`. Rank 2. **Open.**

## How it showed

[A third reader](../runs/attacking-lineups.md)'s random walk found it, in the simulator. It takes one liar, and no anchor.

1. A certifies T with B and the liar, and is stopped.
2. An earlier snapshot of its volume starts on another machine. It doubts, claims nothing, and logs a few records.
3. That volume is attached to the first machine, which has not rebooted.
4. If the two logs are of one length, the witness vouches for it. A votes in its old life, and certifies U with C and the liar.

C must hold no later position of A's. A copy of the files would show as one, so only a snapshot of the volume will do.

## The cause

The witness holds only an incarnation and an index, and a doubter keeps its incarnation until it claims a life. [Z4302](Z4302-a-witness-follows-a-lost-store.md) is the same weakness on one machine.

## What would mend it

The witness should hold something that only its own log has, such as the running hash that an anchor holds. Until then, reboot a machine before giving it a volume that has run elsewhere.

## Tests

`a_witness_vouches_for_no_log_that_grew_elsewhere`, in [`traps/third_reading.rs`](../../crates/sim/tests/traps/third_reading.rs). The walk in [`traps/histories.rs`](../../crates/sim/tests/traps/histories.rs) reboots to avoid it.
