# Z4303: A copy that was made during a recovery only steps

> 2027-01-10, `66bc7c88`. Rank 2. **Fixed.**

## How it showed

[A third reader](../runs/attacking-lineups.md) repeated [Z4062](Z4060-a-life-with-two-histories.md) in the simulator, with a standby whose copy was made between a lost store's claim and its admission.
The original gets a true `trust`, and its claim hides the standby's lower one. So it undoes the takeover, and one slot gets two receipts.

## The cause

`break_descent` does nothing to a store that has jumped already. So the copy steps from the claim in its log, though the original has since been admitted in that life, and steps from there too.

## The fix

Every start that is a copy, or is lost, jumps. So each such start that gets as far as a claim uses one of the key's 2,700 jumps.

## Tests

`a_copy_from_the_middle_of_a_recovery_jumps`, in [`traps/third_reading.rs`](../../crates/sim/tests/traps/third_reading.rs).
