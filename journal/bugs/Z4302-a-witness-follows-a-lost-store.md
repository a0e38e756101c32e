# Z4302: A witness that has followed a lost store vouches for another old disk

> 2027-01-10, `66bc7c88`. Rank 1. **Fixed.**

## How it showed

[A third reader](../runs/attacking-lineups.md) got two receipts for one slot on real processes, with one liar, and with no anchor, reboot, twin or word.

1. A's volume has two snapshots, two starts apart. Later A certifies T with B and the liar.
2. The earlier snapshot is put back. The witness exposes it, so A is lost, and logs two records.
3. Before A can claim a life, it is stopped, and the later snapshot is put back.
4. The witness vouches for that. A votes in its old life, and certifies U with C and the liar.

The two logs must be of one length. A stranger can see to that, by delivering receipts to the lost store, as the simulator's trap does. C must hold no later position of A's.

## The cause

The witness holds only a position: an incarnation and an index. It goes on to follow a lost store, and so forgets how far the true log had got.
Under fences a recovery began a new incarnation at once. Under lineups a lost store keeps the old one until it claims, so its positions are also those of other old disks.

## The fix

Under lineups the witness keeps how far the true log had got, and vouches for nothing, until the store votes again. A first cure only stopped it moving on, and so left a span that took in a standby's old disks. The reader spent twice with that too (`a_lost_stores_witness_vouches_for_no_later_life`). The planted bug is `a-witness-follows-a-lost-store`.

## Tests

`a_witness_that_follows_a_lost_store_vouches_for_no_other`, in [`traps/third_reading.rs`](../../crates/sim/tests/traps/third_reading.rs) and in [`anchor/words.rs`](../../crates/cli/tests/anchor/words.rs).
