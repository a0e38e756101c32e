# Z4304: A row that was left and taken again no longer proves a disk old

> 2027-01-10, `66bc7c88`. Rank 2. **Fixed.**

## How it showed

[A third reader](../runs/attacking-lineups.md) got two receipts for one slot in the simulator. Two validators of four each drop their anchor, and name it again before their logs are pruned. Later only their disks go back.
Each row is ahead of its log, so both should be lost. But they only doubt, and count b admits them with no lock.

## The cause

The log still holds the row's head, so the return makes no new claim of the row. The row is then both the keeper and among `left_rows`, and `judge` takes any unknown head under a left row as a mere doubt.

## The fix

An admission takes its keeper out of `left_rows`.

## Tests

`a_row_that_was_left_and_taken_again_still_proves_a_disk_old`, in [`traps/third_reading.rs`](../../crates/sim/tests/traps/third_reading.rs).
