# Z4307: A founder takes life 0 from its row at any address

> 2027-01-10, `66bc7c88`. Rank 3. **Fixed.**

## How it showed

[A third reader](../runs/attacking-lineups.md) got two receipts for one slot in the simulator. A founder's database moves with all its files between `lantern init` and the first start, and the founder votes. A clone of its disk from before then starts with the first server, and is in life 0 too.

That takes a clone and a copy of the server's files, so it is within the letter of [Z400](Z400-a-restored-row-and-a-whole-copy.md). But [keepers](../decisions/keepers-and-names.md) are meant to notice a new address, and do from the first start on.

## The cause

`init` logged no address. `has_its_keeper` mixed the present one into both sides of its comparison.

## The fix

`init` logs the keeper, with its address, and the rule for a founder's first mark is gone. A founder whose anchor's address changes before its first start takes a new life, as at any later time.
The planted bug is `a-founders-row-has-no-address`.

## Tests

`a_founder_takes_life_0_at_one_address_only`, in [`traps/third_reading.rs`](../../crates/sim/tests/traps/third_reading.rs).
