# Z602: A pocketed tenure from a fast clock shut a validator out

> 2027-01-08, `e9f4cdf5`. **Fixed.**

## How it showed

A review of [tenures](../decisions/tenures.md) found it by reading, and played it in the simulator. A new machine with a fast clock reached only the liar, and was replaced. The liar later gave its tenure to an honest peer that had lost its disk.
That peer then objected to each start of the key, which could not vote once the liar went dark.

## The cause

A tenure that is signed before peers have told the time had no date, but still had the clock's fence. A later tenure outranked it, but a peer keeps the latest fence that it has ever seen.

## The fix

Such a tenure names one millisecond more than the last one that it was shown. That still proves a successor.

## Tests

`a_pocketed_tenure_from_a_fast_clock_makes_no_honest_peer_object`, in `traps/tenures.rs`, and a planted bug.
